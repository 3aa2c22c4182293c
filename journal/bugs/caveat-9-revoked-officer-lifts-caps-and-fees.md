# caveat-9: a revoked officer's certificate still lifted an account's caps

**Found by** a model that tested the manual's limits and warnings.

**How it showed.** After `credential revoke officer-0`, an account added that officer's certificate and paid 50,000 under a base cap of 100.

**Cause.** A kernel sees only the rulebook, whose list of officers changed only with `tier officers`.

**Fix.** `credential revoke` orders the shorter list right after the revocation, and `tally upgrade --finish` does so for earlier revocations. If the command is cut off in between, `tally status` fails and names the step.
It is a second amendment, since one that also held a rulebook would make the revocation wait for the notary. The shorter list itself does wait for it.

**Test.** `revoking_an_officer_ends_its_certificates`.

**Cost.** The officer's honest customers fall to the base tier at once, and need new certificates.
