# One replica's wrong date, and then a restart, set the chain clock wrong for good

## Found by

A model that tested the core, on real processes with shifted dates.

## How it showed

The leader's date was 30 s behind, and all replicas restarted. The chain clock counted 42 s while 12 s passed, and a note was taken back 14 s into a window of 25 s.
With the date ahead, an outage went uncounted.

## Cause

A leader that had seen no block since its start took the outage to be a majority's date less the last header's. The header's date is not a majority's: it is the leader's own while that is within a minute,
and it stands still while one right and one wrong clock are heard.

## Fix

Each second a replica notes beside its data folder what its date, its boot's id and its uptime were at some value of the chain clock. Probes carry what each reckons the chain clock to read now.
[The rule](../../crates/ledger/replica/src/rules/outage.rs) for a new leader:

1. If any replica has kept running, or its machine has, a monotonic clock gives the outage, and no date is used.
2. Otherwise each goes by how far its own date has moved, so an error that stays cancels. Dates from before the last block are left out.
   The leader takes what a majority has reached, or the shortest outage if they differ by over a minute.
3. Only replicas with no note, as after a restore onto new machines, go by the header's date.

## Tried and wrong guesses

- The median alone lets two dates that jump ahead end every window. The minimum alone lets one date that was put back by a few seconds shorten every outage. Hence the two cases of rule 2.
- An old note is no better for being monotonic: a replica that was away for a week has drifted, and may have missed an outage that was counted short. Notes more than five minutes older than the last block are ignored.
- The reading of a peer's date was up to two seconds old when it was used. It is now aged by the time since its answer.

## Test

`a_restart_while_most_dates_are_wrong_moves_the_chain_clock_by_the_outage` in [faults.rs](../../crates/cli/tests/end_to_end/replicas/faults.rs), which on the earlier program counted 2.5 s of 5.5 s or more.
[outages.rs](../../crates/ledger/replica/tests/rules/outages.rs) covers restarts of whole machines, which a test cannot stage.

## Cost

One unsynced write of a small file each second, and a few bytes in each probe. After every machine has restarted, the first leader waits up to a second for a replica that does not answer.
The first full restart after an upgrade has notes only if the new program has run before it.
