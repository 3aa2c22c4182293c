# quince-2: a new account whose only note is over its cap cannot cancel

**Found by** a model that tested the fixes of wallets and shops. It is open, and is [withdraw-1](withdraw-1-new-account-over-its-cap-cannot-withdraw.md)'s mistake in another place.

**How it showed.** Under a cap of 100 the only note was 500. A payment was refused as `over_limit`. Its cancel then waited out its time-out on a healthy network, and the key read `unknown` until something opened the account.

**Cause.** The wallet thinks that any note lets it make a void, but the void that opens the account must take the note in, which the cap forbids. Only withdrawals look at the cap.

**Options, none built.** The machine could ask the same question for every void. That decides when a key may fail with no void, so a mistake there could pay a cancelled key, and there was no time to test it afresh.

**Test.** Its script in `tests/known-issues` is expected to fail.
