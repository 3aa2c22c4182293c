# trail-32: a fully approved proposal over the daily amount needed approval for ever

**Found by** a model that tested the other testers' leads.

**How it showed.** A board of two with a daily amount of 100 approved a payment of 500 again and again, and always got exit code 7.

**Cause.** Every refusal by a role was read as "another key must carry it".

**Fix.** That is now said only if some role has the power, has a daily amount that could hold the order, and either lacks signatures or has no key on this device. Otherwise the answer is `over_limit`.

**A wrong first plan** was to ask which roles have room today. A proposal lasts four days, so it must still go round if it fits only tomorrow.

**Test.** `a_proposal_needs_approval_only_while_another_key_could_carry_it`, in [refused_roles.rs](../../crates/cli/tests/end_to_end/wallets/refused_roles.rs). It failed without the fix.
