# last-3: a killed replica's backup is pruned or passed over for one that holds less

**Found by** a model that tested the last fixes.

**How it showed.** A killed replica's backup held a payment in its log. A save of a replica that had stopped earlier had a higher number, and deleted it.

**Cause.** Backups were ordered by their names, which give the last block that the archive had synced.

**Fix.** [They are ordered](../../crates/ops/backup/src/order.rs) by where their logs end, as an election orders logs, or else by their checkpoints. That also holds for those of earlier releases.
A save neither deletes nor overwrites one that ends later. A restore takes the one that ends last, and asks for `--backup` if another has a longer log of an earlier term. A backup's chain also follows a loss that only its log records.

**Tried and wrong guesses.** Naming it after the log's last block was dropped before it was written. Replicas take the names in their store for witnesses, so one uncommitted close would declare a loss that never happened.
A deposed leader's closes would also outrank its successor's payments.

**Test.** `a_backup_whose_log_has_later_blocks_is_kept_and_restored_whatever_its_number`, which fails on the program before the fix.

**Cost.** A save reads the log's index of each backup that it deletes, and a restore that of each saved one on the chain.
