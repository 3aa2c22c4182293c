# grocer-2: on a slow link, the statement failed while it waited for a note's block

It came with the fix of [basket-2](basket-2-statement-books-a-hidden-payment-twice.md). It is fixed where two gateways answer, and open with one.

**Found by** a model that tested the latest fixes to wallets, on real processes.

**How it showed.** 71001ba had claimed a wrongly sealed note from a block of 220 kB. On another device, at 4 kB/s, `history --csv` failed after 32 s: in 5 runs of 8 with two gateways, and in every run with one.

**Cause.** A page with a note that the device cannot read needs two gateways' listings, or else the note's block. The sync waits only briefly for the listings, so the statement went for the block, which gets one time-out.

**Fix.** The statement now asks for both at once, and takes whichever comes first. The tester's script with two gateways then printed it 6 times of 6, in 2 to 4 s.

**Weighed and left.** Listing first, which would make each such page wait for a silent gateway. Believing a wallet's only gateway, or undoing basket-2's fix: either lets a reader book a payment twice, and a refusal is better. `--offline` gives the file's word.

**Tests.** `the_statement_needs_no_block_if_two_gateways_can_list_the_mailbox` in [liars.rs](../../crates/cli/tests/end_to_end/wallets/liars.rs) was seen to fail without the fix. `the_statement_needs_no_block_from_a_wallets_only_gateway` is expected to fail.

**Cost.** One more listing from each gateway, for such a page only. A page that fails may first wait out the time-out for a silent gateway.

**The rest, in 0.5.0.** No design does without the download. A note's path covers its commitment and not its sealed form, so only the transaction that made it shows that a lone gateway has not garbled it. That transaction can be a payroll as large as the block.
Putting the sealed form under the path would change the header, which wallets of 0.4.0 check. But the statement need not fail: a second in which 2 kB of the block came does not count against the time-out.
That has a test in virtual time. The case whose gateway never sends the block still fails, as it should, and is among the limits.
