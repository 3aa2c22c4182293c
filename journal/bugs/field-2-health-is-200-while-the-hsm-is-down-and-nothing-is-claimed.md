# field-2: a server whose HSM is down claims nothing, but answers `/health` with 200 and keeps the lead

**Found by** a model that tested other systems' public bug reports against Tally.

**How it showed.** A leader with no HSM claimed nothing, said 200 and kept the lead.

**Cause.** Health and fitness looked only at the ledger and its controls.

**Fix.** Both fail while notes wait that the signer or the role has failed to claim, or a signature has taken over 10 s.

**Wrong guesses, and what is left.** A balance cap must not count, or any stranger could take a shop out of its balancer with one large note.

**Test.** `a_server_whose_signer_fails_is_unhealthy`.

**Cost.** None.
