# operator-14: gateways that 447d41e issued or revoked are never published

**Found by** a model that tested the operator's tools.

**How it showed.** After the upgrade, `credential publish` said that wallets learn the present gateways, and ordered a charter with no change.

**Cause.** A charter listed only the register's lines that have an address, and 447d41e wrote none.

**Fix.** A later gateway's address comes from the list of nodes. A revoked one is retired by its name and its datagram key, whether or not its address is known.

**Tried and wrong guesses.** Listing every gateway is simpler, but an app that was given only some of the first ones would then dial the others, at the operator's own addresses for them. The first ones are the register's leading run: `tally init` always registers a prover after them.

**Test.** `gateways_that_447d41e_issued_or_revoked_are_published` fails on 71001ba.

**Cost.** None. An operator who changed gateways under 447d41e runs `tally credential publish` once more.
