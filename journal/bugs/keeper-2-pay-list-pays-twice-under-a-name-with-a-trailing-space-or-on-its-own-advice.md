# keeper-2: `pay-list` paid twice under a name with a trailing space, or on its own advice

**Found by** a model that tested the fixes to wallets and to a shop's books.

**How it showed.** `--key 'order-17 '` paid the list again. And the refusal of `Order-17` said to add `--key order-17/2`, which paid it again too.

**Cause.** The keys are `NAME/n`, so that space was inside them. The refusal named a payment's key, and the option takes the list's name.

**Fix.** A key of that form is folded with its name apart, and the refusal names the list.

**Test.** `wallets::ways_in::no_way_in_takes_a_reserved_key_or_pays_another_spelling_of_a_key`, which now also checks the key that each refusal names.

**Cost.** None.
