# larch-1: one replica's wrong date ended every accepted payment when the replicas' machines restarted

## Found by

A model that tested the core under faults. It is what [caveat-20](caveat-20-accepted-payment-is-dropped-by-a-reboot-of-seconds.md)'s fix left.

## How it showed

The leader's date was 4 s fast, and 38 payments with ten minutes to live heard `accepted`. Every replica's machine restarted with the right date, and both gateways kept running and called at once. The clock leapt, and all 38 expired. A new leader that came back 4 s slow did the same.

## Cause

A gateway's count of the outage was checked against the new leader's date less the last block's, to within 2 s. Each is one machine's date, since a leader dates blocks by its own clock while that is within a minute of the others'. So one clock outvoted the gateways and a right majority.

## Fix

Each replica notes its date beside its uptime, and tells a new leader how far that date has moved. A gateway's count also stands if a majority's dates have each moved by as much, to within the same 2 s. A date that is wrong by the same amount before and after does no harm.
While a gateway has a count that is not confirmed, a replica that has not answered gets the 10 s that the other gateways get.

The first check stays, since a note of 0.5.0 has no date and a new disk has no note. The note has the layout that 0.4.0's began with, which 0.5.0 reads.

| Option that was not built | Why not |
|---|---|
| Allow the minute that a block's date has | A gateway whose count is short, as in [larch-3](larch-3-late-block-resets-a-gateways-count.md), would let a payment commit a minute late, and a thief's would end windows a minute early |
| Let any one replica's date confirm | A thief with a gateway would need only one wrong date anywhere |
| Date blocks by the median | It mends only the date before the outage, and puts the network's delay into every block's |

## What is left

The clock still leaps if both checks fail: the leader's date disagrees with the last block's, and no majority is back within 10 s with dates that have moved rightly. With three replicas that takes two dates that jump, or one and a replica that is away or has no dated note.
The leader then has one date for the count and one against it, which is also what a thief's gateway and one wrong date look like.

## Test

On real processes, `test_one_date_that_jumps_in_a_power_cut_does_not_make_the_clock_leap` in [test_outages.py](../../tests/known-issues/test_outages.py). The rule's own are the last two in [outages.rs](../../crates/ledger/replica/tests/rules/outages.rs).

## Cost

Eight bytes in the note, and a field in a probe's answer while an outage is unmeasured. A leap comes up to 10 s later if a gateway has a count that the dates deny and a replica is away.
