# rescue-2: one damaged order at the notary hides all the others with no alarm, and a resume undoes a freeze

**Found by** a model that tested backups and recovery.

**How it showed.** One flipped bit in an old order hid all the others with no alarm, and a forced resume then undid a freeze.

**Cause.** One damaged record failed the whole listing, and that failure was logged at debug level.

**Fix.** Each record is read by itself. A damaged one is written again if the ledger has it, and is otherwise named by an alarm. Every 10 s a replica reads one known record again. A resume takes a damaged order from its proposal or from the folder, and otherwise needs `--force`. Any failure to compare is an alarm, and stray files are passed over.

**Test.** `an_order_that_returns_to_a_notary_in_use_is_read_though_another_is_damaged`.

**Cost.** One list and one read for each replica every 10 s.
