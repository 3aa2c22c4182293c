# bolt-1: on a slow link, each sync waits for a marked note's block

**Open, and not yet tried.** It came with the fix of [latest-2](latest-1-notes-from-marks.md), which stays: there a refund was refused and a line of the statement changed, and here no answer is wrong.

**Found by** a model that tested that fix, on real processes.

**How it showed.** One of a payout's 1,001 rows was sealed wrongly, and its payee claimed it from the receipt. The block had 220 kB. On a second device with a link of 4 kB/s, `balance` took 32 s in 3 runs of 4,
and beside `serve` it failed after 30 s in all 6. With a rightly sealed note, or on 71001ba, it took under 4 s.

**Cause.** `sync` awaits `read_marked_notes`, which gives each of two gateways 30 s to send the whole block, and keeps nothing of a failed try.

**To try.** Bound the wait as `cross_check` does, or do without the block when the marks give a note with the path's commitment.

**Test.** `test_a_balance_does_not_wait_for_a_wrongly_sealed_notes_block`, among the known issues.
