# policy-19: `propose` paid again under a key that differs only in capitals

**Found by** a model that tested policies and tiers.

**How it showed.** `propose --key Invoice-17` and then `--key invoice-17` both paid.

**Cause.** `propose` and `approve` had a loop of their own, with default terms.

**Fix.** That loop is gone, and both use the one of `pay`. The command line gives them typed terms, and `--again`.

**Test.** `wallets::ways_in::no_way_in_takes_a_reserved_key_or_pays_another_spelling_of_a_key`.

**Cost.** None.
