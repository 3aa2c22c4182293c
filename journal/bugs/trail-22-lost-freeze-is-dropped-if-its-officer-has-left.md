# trail-22: a lost freeze is not put back if its officer has since been revoked

**Found by** a model that tested the other testers' leads.

**How it showed.** A lost freeze was not put back once its officer was revoked, while the alarm said that restrictions were.

**Cause.** The ledger refuses a revoked officer's reinstated orders, since a thief with that key and a replica could otherwise freeze for ever.

**Fix.** In part. The alarm now names the control that is not in force, and `publish` puts it back. The replicas still cannot.

**Test.** None of its own.

**Cost.** None.

**Since.** Gateways and dispatchers now keep orders too, so a resume misses such a freeze only if they were all rolled back or away. We left the ledger's rule alone: it cannot tell a freeze from before the revocation from one that a thief has dated back.
