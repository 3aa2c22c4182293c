# caveat-2: A loss of blocks gave removed keys their power back (open in part)

**Found by** a model that tested the manual's caveats.

**How it showed.** One owner removed a clerk, one vetoed a recovery, and one rotated. Those blocks were lost. Each owner's wallet was then online for 20 s, and the three thieves still emptied the accounts.

**Cause.** A wallet made only its voids and claims again.

**Fix.** When it starts over, a wallet saves the policy, the recovery and the rotation as it last saw them. Once it has read the chain again, it orders what is missing, one step at a time:

| Lost | What it orders | Only if |
|---|---|---|
| A policy | The present one, less the keys and higher limits that the lost one had taken away | No policy has been set since, and the device governed by the lost one and governs alone now |
| A veto, or a payment that was one | A veto | The pending recovery began before the loss, and the wallet had seen it end |
| Its own rotation | The same one, to the same keys and address | A key that it had retired is in force again |

The rotation needs no phrase, since the file holds both generations. Its label is of an earlier epoch, so a restore now tries those too.

**Why not order the lost policy again.** That was the first plan. But a device may have seen only the first of two lost policies, which added the clerk that the second removed. Or a thief may have set the lost one. Taking power away is safe in both cases.

**Still open.**

- A thief who is quicker than the owner's device. Only a resume that holds such accounts could stop that, and it would need a public mark on every change of keys, kept outside the lost blocks.
- A threshold, a lost first policy, a hand-over and an heir's last step need their people again. Putting those back would give someone a power, or needs keys that the device lacks.

**Tests.** `a_removed_key_a_vetoed_heir_and_a_stolen_phone_stay_out_after_a_loss_of_blocks` in [safeguards.rs](../../crates/cli/tests/end_to_end/wallets/safeguards.rs), and [the wallet's rules](../../crates/wallet/machine/tests/machine/safeguards.rs).

**Cost.** Up to three transactions after a loss. A partner whose own rotation was lost is taken out of the policy, since the old key may be stolen. After a second loss, a rotation that was made again can be restored only by 0.6.0.
