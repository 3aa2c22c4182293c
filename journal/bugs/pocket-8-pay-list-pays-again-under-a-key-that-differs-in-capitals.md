# pocket-8: `pay-list` paid a list twice under keys that differ only in capitals

**Found by** a model that tested phone wallets and their links.

**How it showed.** `--key wages-may` and then `--key Wages-May` paid 600 for a list of 300.

**Cause.** The look for another spelling was in the path of single orders, and a list took no terms.

**Fix.** `OpenWallet::admit` makes that look for any number of orders, in the job that places them. Single orders, lists and proposals go through it. `pay-list` has `--again`, and exits with 3 if it has paid and cannot print.

**Test.** `wallets::ways_in::no_way_in_takes_a_reserved_key_or_pays_another_spelling_of_a_key`.

**Cost.** One pass over the last 4,096 keys for each typed list.
