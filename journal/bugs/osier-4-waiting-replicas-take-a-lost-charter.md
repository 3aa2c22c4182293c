# osier-4: replicas that wait for the notary take a lost charter from the operator

**Found by** a model that tested the fixes of resumes, recoveries and slow reads. It is open, and is what the fix of [nettle-3](nettle-3-operators-question-spreads-a-lost-charter.md) left.

**How it showed.** After a forced resume had lost a change of replicas' keys, the replicas restarted while the store was away. `tally backup adopt-store` from the copy of the folder that had made that change was refused, but left its charter with them. Nobody served once the store was back.
Handing out that copy's replica folders, and a `resume --force` from it, ended the stop.

**Cause.** A replica that does not serve takes the charter that comes with a question about its disk. It must, if it is a spare or an old snapshot that knows none of today's replicas.

**Options, none built.** No ledger serves then, so neither side can tell that the charter is lost. A replica could refuse one whose serial is below the leap of its own last resume. There was no time to test that against every kind of resume.

**Test.** Its script in `tests/known-issues` is expected to fail.
