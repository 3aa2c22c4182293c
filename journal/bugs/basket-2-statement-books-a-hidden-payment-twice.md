# basket-2: a reader of the statement booked a hidden payment twice

**Found by** a model that tested the clients and connectors, on real processes, with a proxy that edited one gateway's replies. 71001ba has it too.

**How it showed.** One gateway hid two notes, and another device claimed both. The statement had one row of 1,000. A minute later that row was 700, and a new one of 300 followed its cursor.

**Cause.** The fix of [record-6](record-6-watch-skips-a-hidden-note.md) was only in `incoming`. The statement sums the notes that it lacks into one row, and its cursors count rows.

**Fix.** Both now go through one check, which first fetches each such note. So do the bindings' `statement` and `history --csv`, also beside `serve`. With `--offline` the file's word stands.

**Weighed and left.** Fetching them in each sync, which would bring back [bolt-1](bolt-1-sync-waits-for-a-marked-notes-block.md).

**Test.** `the_statement_has_each_note_that_a_gateway_hid_and_another_device_claimed` in [liars.rs](../../crates/cli/tests/end_to_end/wallets/liars.rs) was seen to fail without the fix. The tester's script now books 1,005 of 1,005.

**Cost.** Until two gateways have listed it, a page with a note that the device cannot read needs the network and that note's block.
