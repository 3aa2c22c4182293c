# policy-18: After 97 rotations by two governors no policy can be set

**Found by** a model that tested policies and tiers.

**How it showed.** The key box grew with the square of the rotations, until no record could hold it.

**Cause.** A device that joined derived an owner key for every past rotation, its partner's too, and the next view key listed those beside the true ones.

**Fix.** A device learns no key for a rotation that its view key gives to another, and a view key lists each rotation once. The second also shrinks the next box of an account that has grown.

**Test.** `every_member_reads_the_account_and_no_replaced_key_returns_whoever_rotates` in [succession.rs](../../crates/wallet/machine/tests/machine/succession.rs) bounds the view key by the count of rotations.
