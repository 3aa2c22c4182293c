# stale-1: a caller that only asked was told that its reference was stale

**Found by** the short independent check, once, in CI. Rank 3. Release 0.6.0 has the same rule.

**How it showed.** A `GetOutcome` was refused as `STALE_REFERENCE`, though it names no reference.

**Cause.** Whoever asks about an intent waits on its job. Once a job was known to be the owner's, its refusal went to all who waited. So a phone's own proof that was verified and then grew old refused its onlookers too.
`BAD_PROOF`, `REVOKED_KEY`, `MALFORMED` and `BAD_WITNESS` could go the same way, and the last also to a sender whose own witness had never been looked at, since a checked one stood in for it.

**Fix.** Each waiting caller records what it sent: the job's own bytes, another witness, or nothing. A lasting refusal goes only to the first kind. The others hear the outcome, which is mostly `pending`, and send their own.
A refusal that passes, such as `FROZEN` or `POOL_FULL`, is about the intent, and still goes to all. Answering those with `pending` would lose the pool's ticket and the pause.

**Tests.** The two `only_the_sender_of_…` in `payments.rs`. The random test in `chaos.rs` now has an onlooker beside each `Submit`, and demands that every answer can be true of its kind of call.

**The checker's crash** on that record came from a test's doctoring, which set a field of `submit` in every call that was refused as stale, and so turned the `GetOutcome` into a `Submit` with no reference.
It now doctors only a `Submit`, and the checker reports a reference of the wrong length that is called stale.
