# lantern-3: `backup resume --also-revoke` of a stolen gateway tells no wallet, and `tally status` keeps failing

**Found by** a model that tested the operator's tools.

**How it showed.** `resume --also-revoke` of a gateway's key left the gateway in `client.json` and in the charter, and `tally status` went on failing.

**Cause.** The resume ordered only the bare revocation.

**Fix.** Once the replicas serve, it revokes each such key as `credential revoke` does, and publishes a charter if one was a gateway's. It refuses the keys of genesis and the charter, which no revocation stops.

**Test.** `a_gateway_that_a_resume_revokes_is_dismissed_and_wallets_are_told`.

**Cost.** None.
