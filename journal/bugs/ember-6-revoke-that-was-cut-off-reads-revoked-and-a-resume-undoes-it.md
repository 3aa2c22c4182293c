# ember-6: a revoke that was cut off reads `revoked`, and a resume undoes it

**Found by** a model that tested the fixes to the operator's tools. Our fix of rollout-3 caused it, and no release has it.

**How it showed.** `credential revoke officer-0` was killed once the ledger had the revocation. `list` said `revoked` and `status` passed, so nobody would repeat it. After a restore and a plain resume, the officer froze an account.

**Cause.** So that a stolen officer cannot win every race for the register, the command first orders a bare revocation, and then the amendment. The notary and the folder's cache keep only amendments, and nothing compared the two.

**Fix.** The folder records the keys before the bare order, so its resume or its next import revokes them again. From any copy, `status` fails while the chain has revoked a registered key and no amendment holds that, and names the command (`unfinished.rs`).
The same mistake was in the later steps: `status` passed while a revoked gateway's or dispatcher's certificate was not retired yet. It fails for those too.

**Tried and wrong guesses.** The report suggested that `publish` import the chain's revoked keys. That list is one replica's word, under no header, so a stolen replica could have any key revoked for good. The operator repeats the command instead.
The check first covered unregistered keys too. The independent check revokes such keys with bare orders of its own, and its `status` never passed. They prove nothing once registration is required, and `list` never shows them.

**The second round.** If the failing `status` was ignored, a resume from another copy still made the key valid. A replica now writes each bare revocation to the notary as it comes, with the authority's signature, and a resume takes those up. Like any order, one that the notary has missed can still be lost.
The check of a dispatcher also passed once *any* certificate of its was retired, as after an earlier `replace`. It now needs a retirement later than those before the dismissal.

A monitor's folder cannot read the chain, and sees only the later steps.

**Test.** The first three in [unfinished.rs](../../crates/cli/tests/end_to_end/key_changes/unfinished.rs), and `a_revoked_gateway_whose_certificate_still_counts_fails_the_status`.

**Cost.** A `status` that would pass makes two more reads. The notary keeps one more small object for each revoked key, and no revocation waits for it.
