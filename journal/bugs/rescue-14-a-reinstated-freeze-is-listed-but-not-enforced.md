# rescue-14: a freeze or ceiling that the leader puts back is shown as in force, but stops nothing

**Found by** a model that tested backups and recovery.

**How it showed.** After a forced resume the leader put a freeze and a ceiling back. Both were listed, and the account paid and the issuer minted.

**Cause.** The judge skipped every control while their serial was 0, and a reinstatement does not raise that. The test read `control show`, and tried no payment.

**Fix.** `Register::applies_controls` is true from least release 6 on, for the judge and the audit alike. Earlier blocks so replay with the same verdicts, and the audit warns of what they let through. The leader also reinstates a lost least release of 6 or more, or a rollback would open the hole again.

**Weighed, and not built.** Raising the serial, or always applying the controls, changes old verdicts, and would split replicas during an upgrade.

**Test.** `an_account_whose_freeze_the_leader_has_put_back_cannot_pay`, and `a_reinstated_freeze_stops_payments_except_in_blocks_that_release_5_may_have_judged`.

**Cost.** Each transaction looks its account up among the frozen, even if there are none. It holds only after `tally upgrade --finish`. Until then the alarm names a control that is not in force.
