# operator-12: a slower change of keys undoes a confirmed one

**Found by** a model that tested the operator's tools.

**How it showed.** `credential replace issuer` and `credential replace dispatcher-0` ran side by side, and both exited 0. The stolen issuer's key then minted.

**Cause.** A charter is a whole copy of the one in force, and the ledger takes any higher serial. Both were made from charter 0, so the later one put the old issuer back.

**Fix** (`crates/ops/cluster/src/turn.rs`). A command that changes keys, certificates or replicas holds a lock in the operator's folder from before it reads the folder until it ends.
Another says that it waits. Revocations and controls do not wait: they are urgent, and no charter undoes them.

**Tried and wrong guesses.** The report suggested a lock around `amend_charter` alone. That is too short: the guards on a majority run before it ([ledger-13](ledger-13-majority-guard-passes-a-second-change.md)),
and a command that had waited would sign with a TLS authority that it read before the wait.

**What remains.** The lock does not reach another *copy* of the folder. Two copies usually draw the same serial, so that the ledger ignores the second, whose command then builds on the first.
But a copy that has spent serials on orders that never landed draws a higher one. Only a rule in the ledger closes that, and a charter has no field for its predecessor.

**Test.** `a_slow_change_of_keys_does_not_undo_one_that_was_confirmed` stops each command between making its charter and ordering it. It fails on 71001ba.

**Cost.** Such commands run one at a time, about a second each. One that is suspended holds up the others until it is resumed or killed.
