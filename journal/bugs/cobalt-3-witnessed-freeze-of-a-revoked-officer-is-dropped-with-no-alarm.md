# cobalt-3: a witnessed freeze is dropped with no alarm if its officer has been revoked (open)

**Found by** a model that tested the fixes to resumes and the operator's commands. This is its report. No fix has been tried, and [the known issues](../../docs/known-issues.md) lead to its test.

**Rank 3**, like trail-22. That row admits that such a freeze is not put back; the silence is not listed. On eb5e6ec3. 0.5.0 has no witnesses of orders.

**Promise.** recovery.md (Going on without the notary): once the notary "or such a witness returns", the replicas raise an alarm for "the freeze of an officer who has been revoked since, which the alarm names".

**Steps.** An officer freezes an account while the notary is down. The gateway and the dispatcher hold the order, and are stopped. The replicas are rolled back and resumed. The officer is revoked. The witnesses start.

**Seen** (2 of 2): the frozen account pays, no node has an alarm, and `tally status` passes.
**Control** (the officer stays): the freeze is back in force, with an alarm.

**Cause** (read). `take_shown` in `replica/src/restore/witnesses.rs` discards a revoked officer's amendment, so it never reaches `Registrar::lost` and `unenforced`.

**Fix.** Keep a bounded number of them for the alarm alone, never for a replay. The filter is there against a thief, so the alarm needs a way to be ended.
