# Gateways left one of two dispatchers whose links were both full

**This is rarer now, and still open.**

## Found by

A model that read the record: [A payment that is shed may still commit](../late-outcomes.md).

## How it showed

With both dispatchers under `slow_link` and 2,500 taps a second, as in `test_neither_of_two_equally_slow_dispatchers_is_left` among the known issues, gateways left them by turns. Up to 30% of the proofs were wasted.

A test of dispatchers that are all late by turns appears to be the one that was given lighter slowdowns before it first landed. Its first figures were not kept. With five of six heavier sets that we tried, gateways left a dispatcher.

## Cause

- Outside a backlog, a dispatcher was left for being twice as late as another, however late that one was.
- Headers wait on a full link too. At 1.25 s its dispatcher was ten blocks behind the other, and was left for that alone.
- Jobs went by slots, so one link filled while the other had room. A gateway remembers a second of pings, so it could not even see a longer delay.

## Fix

While no other dispatcher answers within 50 ms, one has the backlog's half second of grace. If it still speaks, it is left for lagging only at 30 blocks, when its proofs would expire.
A delay shows in full, and each half second beyond the quickest dispatcher's, less 0.1 s, lowers its part of the accounts: to a half, a third, and so on.

## Measured

On an idle virtual AMD EPYC with 32 threads, with timer proofs, old and new in turn. One other small network ran beside each run in the first two rows, and two in the others. Every audit was clean.

| | Times a dispatcher was left | Transactions/s | Proofs wasted |
|---|---|---|---|
| 04ffbbc | 4, 6, 4 | 1,699; 1,194; 1,712 | 7 to 19% |
| The grace alone | 6, 6, 5 | 1,083; 1,012; 1,424 | 15 to 22% |
| 04ffbbc again | 7, 7, 8, 7, 4, 8 | 991; 1,088; 1,098; 992; 1,213; 1,302 | 19 to 30% |
| 9d405d05 | 0, 0, 0, 0, **4, 1** | 1,587; 1,839; 1,750; 1,778; 1,222; 1,557 | 1 to 8% |

## Tried and wrong guesses

The grace alone mended the cases in virtual time, where the chain stands still. On real processes it gained nothing, and may have done harm. Logging each verdict then showed the lag.
We did not trace the departures that remain.

## A second cause

A change to which provers are asked for echoes made one of the heavier sets fail in virtual time. Logging each verdict showed why. When all dispatchers turned slow together, one had so far stalled only once, and its third slowest ping was 32 ms.
That was the measure of its room, so it passed for prompt, and another got no grace. Two pings of over 50 ms now show a lack of room, which no hiccup of 100 ms can cause.

Of 24 more sets of slow rounds, three had a departure before this and two after. In both of those the quickest dispatcher stalls for only 50 ms. None of 24 pairs of full links had one, before or after.
On real processes, on three busy cores, the case showed no departure in two runs before the change or in three after it. So nothing shows that this was the cause of those above, and the bug stays open.

## Test

These failed before the fix:

- `dispatchers_that_are_all_short_of_cores_and_late_by_turns_are_all_kept` in [returns.rs](../../crates/pool/prover/tests/limping/returns.rs), which now has four heavier sets as well
- `when_both_links_are_full_neither_is_left_for_being_a_little_fuller` and `of_two_slow_links_the_one_with_room_gets_more_of_the_jobs` in [main.rs](../../crates/pool/prover/tests/limping/main.rs)
- both tests in [health.rs](../../crates/pool/link/src/health.rs)

What remains is `test_neither_of_two_equally_slow_dispatchers_is_left`, which is expected to fail.

## Cost

While every other dispatcher is slow, a sick one is left half a second later, or at 30 blocks behind in place of 10. Gateways that see different delays send some copies of a job to different dispatchers, which proves them twice.
