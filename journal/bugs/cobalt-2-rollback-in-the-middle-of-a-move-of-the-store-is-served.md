# cobalt-2: a rollback in the middle of a move of the store is served for a moment

**Found by** a model that tested the fixes to resumes and the operator's commands. Our retirement of the former notary caused it, and no release has it.

**How it showed.** One replica had moved, retired the old notary, and died. The other two wrote a payment's block to the old place. After a rollback of every machine all three served, and a wallet read a spent balance.

**Cause.** During a move there are two notaries, and either may be the further. A replica threw away what its retired place held, and took a peer's reading of the new one.

**Fix.** The rule is that each replica is held to every place that it has written to. Any majority after a rollback shares a replica with the one before, so that is enough.

- A retired place clears nobody, but its tip is a floor under any other reading. A peer's reading of another place counts only after that.
- A replica that has just moved reads its former places first. Otherwise the advice of the alarm, to give it the new `node.toml`, hid the same rollback.
- While a peer names another place, each replica writes a tip every second. The place without the leader got one only every 10 s.

**Also.** The record held one former place, so a second move while the first place could not be retired left the second one live. It now holds them all, in a field that is written only then.

**Wrong guesses.** The report's floor alone leaves the second and third holes. Refusing every reading of another place broke the test of a replica whose settings name a notary that it has never reached.

**What is left.** A former place that cannot be read within 10 s is passed over, since a store is often moved with `mv`. An alarm then asks for it. A snapshot that holds the program of 0.5.0 [believed a retired place](cobalt-4-snapshot-with-0.5.0-believes-a-retired-notary.md), and a replica that was emptied [forgot its former one](cobalt-5-move-by-emptying-every-replica-retires-no-notary.md).

**Test.** `a_rollback_in_the_middle_of_a_move_is_noticed_at_whichever_place_has_the_block`, `in_a_move_the_place_that_has_no_leader_gets_a_tip_every_second_too`, and the recovery machine's `moves.rs`. The seeded search still moves all replicas at once.

**Cost.** Up to a write a second from each replica during a move. A full restart beside a former place that hangs takes 10 s longer.
