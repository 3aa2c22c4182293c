# grocer-1: `history --csv` read the passphrase twice

It came with the fix of [basket-2](basket-2-statement-books-a-hidden-payment-twice.md).

**Found by** a model that tested the latest fixes to wallets, on real processes.

**How it showed.** Another device, on 71001ba, had claimed a wrongly sealed note. With `--passphrase-file /dev/stdin`, `history --csv` then always failed with "/dev/stdin is empty".

**Cause.** The command opens the wallet to catch up, and again for a page with a note that it cannot read. Each opening read the passphrase.

**The same mistake elsewhere.** By its code, `watch --once` did so too after it had stepped aside for a slow reader.

**Fix.** The function that opens the wallet for both keeps the passphrase that it first read.

**Weighed and left.** Printing inside one opening, which would let a full pipe lock other commands out.

**Test.** `a_command_that_opens_the_wallet_twice_reads_a_piped_passphrase_once` in [devices.rs](../../crates/cli/tests/end_to_end/wallets/devices.rs) was seen to fail without the fix.

**Cost.** Such a command has the passphrase in memory until it ends. `serve` does not keep it.
