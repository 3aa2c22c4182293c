# trail-1: A policy that is set behind a rotation gives the stolen key the account back

**Found by** a model that followed the other testers' leads.

**How it showed.** `rotate` ended as `unknown`, and `policy set` followed. Both committed, and the thief's key was the only governor.

**Cause.** `self` became a key before the order was placed, and the order was built on the state that the rotation left. A file that was saved from `policy show` before a rotation did the same.

**Fix.** Every wallet [remembers](../succession.md) the keys that rotations have replaced, its partners' too. As it builds a policy, it refuses one that brings such a key back. So that the plain case works, `policy_order` also waits for an unfinished rotation before it reads `self`.

**Weighed.** The wait alone leaves a race, and the saved file. Putting the new key in at the build would make the committed order differ from the given one, which reads as `key_reused`.

**Tests.** `a_policy_that_waits_behind_a_rotation_cannot_name_the_replaced_key` and the random test in [succession.rs](../../crates/wallet/machine/tests/machine/succession.rs), and one in [the end-to-end tests](../../crates/cli/tests/end_to_end/wallets/succession.rs).

**Cost.** A member who has rotated, and is removed and later taken in again, must be named by its last key or make a new phrase.
