# One restart while most dates were wrong moved the chain clock by the whole error

## Found by

A model that followed up other tests' leads and the journal, on real processes with shifted dates.

## How it showed

The replicas restarted with two dates three days ahead. The chain clock counted three days, and a payer took back a note with a window of three days 14 s after paying it.

## Cause

The outage was read from dates alone, with no bound, although no machine had restarted.

## Fix

The same rule as for [one wrong date](core-2-one-wrong-date-moves-the-chain-clock.md): the uptime counts where any one machine has stayed up, and otherwise one right date overrules those that are far ahead.

**What remains.** If every machine restarts and *every* date comes back ahead, the replicas see exactly what a real outage of that length would show them. No rule can tell the two apart.

## Tried and wrong guesses

Making no block after a long outage until an operator confirms it was considered and left out. It would stop every network that really was off for that long, and still end each window that is shorter than the bound.

## Test

`a_restart_while_most_dates_are_wrong_moves_the_chain_clock_by_the_outage` in [faults.rs](../../crates/cli/tests/end_to_end/replicas/faults.rs), which fails on the earlier program, and `one_right_date_outweighs_two_that_jump_far_and_is_waited_for`.

## Cost

After every machine has restarted, one date that was put back by over a minute meanwhile shortens the outage by that much, so windows and deadlines last longer.
