# bolt-1: on a slow link, each sync waits for a marked note's block

It came with the fix of [latest-2](latest-1-notes-from-marks.md).

**Found by** a model that tested that fix, on real processes.

**How it showed.** One of a payout's 1,001 rows was sealed wrongly, and its payee claimed it from the receipt. The block had 220 kB. On a second device with a link of 4 kB/s, `balance` took 32 s in 3 runs of 4,
and beside `serve` it failed after 30 s in all 6. With a rightly sealed note, or on 71001ba, it took under 4 s.

**Cause.** `sync` awaits `read_marked_notes`, which gave each of two gateways 30 s to send the whole block, and kept nothing of a failed try.

**The same mistake elsewhere.** While a note lacked some of its marks, each sync and each poll of `incoming` fetched its block, and could do nothing with it.

**Fix.** A block only vouches for a note's sealed form, which the marks replace. So a note whose marks match its path's commitment is taken without it. And a note is not looked for until all its marks are there.
On the tester's script, `balance` then took 0.5 to 2.2 s, also beside `serve`.

**Weighed and left.** Bounding the wait: a slow device would never get the note, and each sync would fill its link.

**Tests.** `a_note_is_taken_from_its_marks_without_its_block` and `no_block_is_read_for_a_note_that_lacks_some_of_its_marks` in [liars.rs](../../crates/cli/tests/end_to_end/wallets/liars.rs). Both were seen to fail without the fix.

**Cost.** None.
