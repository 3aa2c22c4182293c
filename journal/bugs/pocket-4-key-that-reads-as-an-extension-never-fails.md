# pocket-4: a payment whose key reads as a record's extension could never fail

**Found by** a model that tested phone wallets and their links.

**How it showed.** An overdraft under U+FDD0 and `AQ` stayed `unknown`, with its amount set aside.

**Cause.** Its void was read as an extension, so no device saw it.

**Fix.** As for policy-11: such a key is refused, a saved order under one is withdrawn, and none is ever voided.

**Test.** `wallets::ways_in::no_way_in_takes_a_reserved_key_or_pays_another_spelling_of_a_key`.

**Cost.** None.
