# Sound replicas declared a loss of blocks that never happened

## Found by

A model that tested the core, on real processes with a proxy on each link.

## How it showed

The followers' answers to the leader were lost for a quarter of a second, and both followers were then killed. One or both came back held for good, with the alarm
that committed blocks may be lost. Every block was on all three disks.

## Cause

Followers infer commits between themselves, so they can serve a block, and note it in `high-water`, before their leader knows that it is committed.
After a restart a follower took the leader's ReadIndex for everything committed before its start, and compared its ledger with the mark at that moment, a few blocks early.
`highest_signed` rested on the same barrier, so the freshness test could pass on an older tip.

## Fix

The barrier in [upkeep.rs](../../crates/ledger/consensus/src/upkeep.rs) is the later of the ReadIndex and the replica's own last entry. A log that has passed the gate holds every
commit, inferred or not. Its last entry either commits or gives way to a later term's, and positions compare by term first, so the wait ends either way.

## Tried and wrong guesses

- Having the leader answer with the end of its log was not chosen: it does nothing while an older release leads.
- The simulation already checked that no replica "serves too early", but only against entries that a *leader* had acknowledged. Inferred commits are exactly the others.
  Checked against everything that any machine had applied, three of the usual random seeds (46, 73 and 85, with changing members) failed with no script at all.

## Test

`a_restarted_follower_is_not_caught_up_below_a_commit_that_it_had_inferred` in [cases.rs](../../crates/ledger/consensus/src/sim/cases.rs), and the stricter check in every simulated run.
Both failed before the fix. Seeds 0 to 599 pass with it.

## Cost

A restarted replica waits for at most one more commit before it serves. A false verdict that an earlier release has written to `data/loss` cannot be told from a true one, and still needs `tally backup resume`.
