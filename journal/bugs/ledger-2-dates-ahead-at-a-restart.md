# One restart while most dates were wrong moved the chain clock by the whole error

This describes 675d7b9a. [Leaps](../leaps.md) have since replaced its rule and its tests, and closed what remained.

## Found by

A model that followed up other tests' leads and the journal, on real processes with shifted dates.

## How it showed

The replicas restarted with two dates three days ahead. The chain clock counted three days, and a payer took back a note with a window of three days 14 s after paying it.

## Cause

The outage was read from dates alone, with no bound, although no machine had restarted.

## Fix

The same rule as for [one wrong date](core-2-one-wrong-date-moves-the-chain-clock.md): the uptime counts where any one machine has stayed up, and otherwise one right date overrules those that are far ahead.

If every machine restarts and *every* date comes back ahead, the replicas see exactly what a real outage of that length would show them. So the leader counts at most `trusted_outage_seconds` (300) on their word.
For a longer outage it makes no block, and raises an alarm, until it hears the date of the operator's machine. `tally status`, `tally up` and every order give that. It counts the shorter of the two outages.

**What remains.** A jump of under five minutes is still counted, and so is one that the operator's machine shares. With the setting at 0 only the second is left, and every such restart needs the operator.

## Tried and wrong guesses

- Counting only what a monotonic clock proves ends no window early. But after a plain power cut of the site, a restarted wallet's payment could then commit long after its give-up time.
- The uptime since the restart is no lower bound: a volume may move to a machine that has run for months.
- Holding back only the reclaims is impossible, since a replica cannot tell one from another transaction.

## Test

`a_restart_while_most_dates_are_wrong_moves_the_chain_clock_by_the_outage` in [faults.rs](../../crates/cli/tests/end_to_end/replicas/faults.rs), which fails on the earlier program, and `one_right_date_outweighs_two_that_jump_far_and_is_waited_for`.
`dates_that_are_all_ahead_on_new_machines_wait_for_the_operators_and_are_not_counted` fails on the program before the wait was added.
For what remains, `dates_that_all_jump_by_less_than_the_trusted_outage_are_not_counted` in [outages.rs](../../crates/ledger/replica/tests/rules/outages.rs) is expected to fail.

## Cost

After every machine has restarted, one date that was put back by over a minute meanwhile shortens the outage by that much, so windows and deadlines last longer.
A network whose machines were all off for over five minutes no longer comes back by itself.
