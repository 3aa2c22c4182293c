# No check read a saved backup's log

## Found by

A model that followed up other tests' leads and the journal, on real processes.

## How it showed

One flipped bit in the log's index passed `save`, `check` and `restore`. Each restored replica cut its log there but kept its archive, made the later blocks anew, and called itself diverged.

## Cause

The log's files were compared only with the hashes taken when they were saved.

## Fix

[The verifier](../../crates/ledger/replica/src/logged.rs) opens a copy of the index as a start would, reads the entries after the checkpoint, and counts the closes. They must reach the archive's last block.
With `--allow-damage` a restore cuts the archive back to where they end, leaves out a log that does not open, and says which blocks it gave up.

## Tried and wrong guesses

- Calling any bad record damage would refuse every replica that was saved after a power cut, whose torn tail holds nothing that was acknowledged. What matters is how far the log leads.
- Opening the restored index itself would cut it silently, and the replica would start without its alarm.

## Test

`a_backup_whose_log_ends_before_its_blocks_is_not_whole_and_can_be_cut_back` in [verified.rs](../../crates/cli/tests/end_to_end/replicas/store/verified.rs) fails on 71001ba.

## Cost

Each verification reads the log since the checkpoint once more.
