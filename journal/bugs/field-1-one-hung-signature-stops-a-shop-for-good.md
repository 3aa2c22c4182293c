# field-1: one signature that hangs stops a shop's claims and payments until it restarts, and `/health` stays 200

**Found by** a model that tested other systems' public bug reports against Tally.

**How it showed.** One run of the signer hung on a claim, and the shop claimed and paid nothing more.

**Cause.** Nothing put a limit on a signature that belongs to no order.

**Fix.** The `--signer` program is killed 2 s after the give-up time, which counts as a refusal. `/health` and the lead fail after 10 s.

That does not reach an app's own signer. So the wallet also counts a signature for a claim or a void as declined after two minutes.

**Test.** `a_server_whose_signer_fails_is_unhealthy`, and `a_signature_for_a_claim_that_never_comes_is_asked_for_again`.

**Cost.** Claims then pause for 60 s, as after any refusal.
