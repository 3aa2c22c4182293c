# operator-12: a slower change of keys undoes a confirmed one

**Found by** a model that tested the operator's tools.

**How it showed.** `credential replace issuer` and `credential replace dispatcher-0` ran side by side, and both exited 0. The stolen issuer's key then minted.

**Cause.** A charter is a whole copy of the one in force, and the ledger takes any higher serial. Both were made from charter 0, so the later one put the old issuer back.

**Fix** (`crates/ops/cluster/src/turn.rs`). A command that changes keys, certificates or replicas holds a lock in the operator's folder from before it reads the folder until it ends.
Another says that it waits. Revocations and controls do not wait: they are urgent, and no charter undoes them.

**Tried and wrong guesses.** The report suggested a lock around `amend_charter` alone. That is too short: the guards on a majority run before it ([ledger-13](ledger-13-majority-guard-passes-a-second-change.md)),
and a command that had waited would sign with a TLS authority that it read before the wait.

**Across copies of the folder.** The lock does not reach another copy, and a copy that had spent serials on orders that never landed drew a higher one and won. We first thought that only a new field for the predecessor could close that.
But the ledger already ignores an equal serial. So every charter now gets the very next one, and spent serials are first passed by charters that change nothing.

**Test.** `a_slow_change_of_keys_does_not_undo_one_that_was_confirmed` stops each command between making its charter and ordering it. It fails on 71001ba. `nor_does_one_from_another_copy_of_the_folder_that_has_spent_a_serial` fails with the lock alone.

**Cost.** Such commands run one at a time, about a second each. One that is suspended holds up the others until it is resumed or killed. A command that was cut off or refused costs the next one a further charter.
