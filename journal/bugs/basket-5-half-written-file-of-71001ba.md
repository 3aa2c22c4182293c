# basket-5: a half-written file of 71001ba can hide a revocable payment

**Open.**

**Found by** a model that tested the clients and connectors, on real processes.

**How it showed.** 71001ba was killed inside a write, and the file was copied without its journal. At 3 to 5 of about 50 cut points this release opened it, and called an unclaimed revocable payment `reclaimed`,
or one that it had sent `claimed`. With the journal, or with a file that this release wrote, none was wrong.

**Cause.** The page of `notes` was written and that of `open_notes` was not. A note that is neither open nor consumed is damage only if nobody else can have consumed it. For a revocable one,
the tables are just as they are once the other party has taken it, so nothing in the file can tell.

**Tried and undone.** Opening all such notes again in the migration. The test's note came back. But the same tables in a sound file then show money that its payer has taken back as unclaimed, and
a `claimed` payment as open, until the next sync. That would take a final answer back for everybody who upgrades with such a payment, to mend a file that lost its journal in a crash.

**Weighed and not built.** Looking up those notes' nullifiers once after the upgrade, and opening only the unspent ones. It is sound, but needs saved progress and a way to hand the wallet a note, and fetches a proof for each revocable payment that was ever settled.
Nor would it mend the tester's third case, in which a sent note is missing from `notes` too. `restore` reads the account anew.

**Test.** `a_revocable_note_that_an_earlier_release_half_saved_is_kept_or_refused` in [migration.rs](../../crates/wallet/store/tests/migration.rs) is expected to fail.
