# caveat-17: junk notes hid a payment to a lost rotation's address for good

**Found by** a model that tested the manual's limits and warnings.

**How it showed.** Behind 100 junk notes, a payment of 5,000 was not found by two restores.

**Cause.** Only the newest unreadable notes were searched, and the others were forgotten.

**Fix.** The file keeps the positions of those that were left. Each sync, each claim and each minute of watching goes on with the oldest. A file of 0.5.0 that has passed such a note needs a `restore`.

**Other options.** Searching without a ration in `restore` would let a flood keep the whole account from being restored.

**Test.** `wallets::unread::junk_delays_a_payment_to_a_lost_address_and_does_not_hide_it`.

**Cost.** Eight bytes for each such note, and up to 64 searches in each command while any are left.
