# caveat-17: junk notes hid a payment to a lost rotation's address for good

**Found by** a model that tested the manual's limits and warnings.

**How it showed.** Behind 100 junk notes, a payment of 5,000 was not found by two restores.

**Cause.** Only the newest unreadable notes were searched, and the others were forgotten.

**Fix.** The file keeps the positions of those that were left. Each sync, each claim and each minute of watching goes on with the oldest. A file of 0.5.0 that has passed such a note needs a `restore`.

That missed the addresses that only the phrase reaches: three epochs and eight numbers. A restore now gives the file its name, and then tries those on every note that the ration left, before it returns.

**Other options.** Searching without a ration before the file is made would let a flood keep the whole account from being restored.
Keeping those epochs' keys in the file would give a stolen device the keys of later rotations.

**Test.** `junk_delays_a_payment_to_a_lost_address_and_does_not_hide_it` and `junk_does_not_hide_a_payment_to_an_address_that_only_the_phrase_reaches`, in `wallets::unread`.

**Cost.** Eight bytes for each such note, and up to 64 searches in each command while any are left. On a chain that has been restored, `restore` takes a core about 0.6 s more for each junk note. If it is interrupted then, its file works, and says that it may lack such a payment.

**An interrupted restore.** The notes that were left for the phrase were only in memory. So a kill lost them, the balance looked whole, and a repeat said that the file existed.
Now the file lists them before it gets its name, and strikes them off 16 at a time. The balance counts them as `unsearched_notes`, and a repeat of `restore` or `join` goes on with them.
Nothing can finish the search without the phrase, unless the file keeps the keys of later rotations. Refusing the balance meanwhile would let a flood hide the whole account.
The second test now drops the first restore as soon as its file is there.
