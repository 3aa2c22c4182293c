# cobalt-3: a witnessed freeze is dropped with no alarm if its officer has been revoked

**Found by** a model that tested the fixes to resumes and the operator's commands. No release has witnesses of orders.

**How it showed.** Only a gateway and a dispatcher held an officer's freeze. They came back after a resume and that officer's revocation. The account paid, and `tally status` passed.

**Cause.** A replica threw away whatever a revoked officer had signed, since a thief could show anything through a stolen gateway.

**Fix.** It keeps up to 16 such orders of earlier chains, for an alarm alone. Any new freeze or unfreeze of that account overrules the order, and ends the alarm. A thief with an officer's key and a gateway can raise such alarms until the gateway is revoked, and can do nothing more.

**Test.** `a_lost_freeze_of_a_revoked_officer_that_only_a_witness_holds_is_an_alarm_until_it_is_answered`.

**Cost.** None.
