# notary-3: a revoked officer's old freeze stopped a resume

**How it showed.** An officer froze an account and was later revoked. After a rollback to disks that held both orders, the operator's resume failed with "this officer's key is revoked", and nobody was served. It did so in 4 of 12 rounds, and two of three repeats failed too.

**Cause.** A replica whose log is not open yet does not know the call that reads the register, just as one of 0.4.0 does not. The resume takes that for an empty register, and sends every amendment again. The leader passes over those that it has taken, but it first refused any whose officer was revoked, and the resume took that refusal as final.

**Fix.** The leader first asks whether an amendment is already decided. A command must be safe on any old reading of the register, so that is the rule to mend, and not the reading.

**Test.** `a_freeze_that_the_ledger_holds_may_be_sent_again_after_its_officer_is_revoked`. The register's simulation models the leader's part, which is why it missed this.
