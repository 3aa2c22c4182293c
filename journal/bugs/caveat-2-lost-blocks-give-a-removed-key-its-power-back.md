# caveat-2: A loss of blocks gave removed keys their power back (in part)

**Found by** a model that tested the manual's caveats.

**How it showed.** One owner removed a clerk, one vetoed a recovery, and one rotated. Those blocks were lost. Each owner's wallet was then online for 20 s, and the three thieves still emptied the accounts.

**Cause.** A wallet made only its voids and claims again.

**An attempt, fe2ae320, which was undone.** When it starts over, a wallet saves the policy, the recovery and the rotation as it last saw them. Once it has read the chain again, it orders what is missing, one step at a time:

| Lost | What it orders | Only if |
|---|---|---|
| A policy | The present one, less the keys and higher limits that the lost one had taken away | No policy has been set since, and the device governed by the lost one and governs alone now |
| A veto, or a payment that was one | A veto | The pending recovery began before the loss, and the wallet had seen it end |
| Its own rotation | The same one, to the same keys and address | A key that it had retired is in force again |

The rotation needs no phrase, since the file holds both generations. Its label is of an earlier epoch, so a restore now tries those too.

**Why not order the lost policy again.** That was the first plan. But a device may have seen only the first of two lost policies, which added the clerk that the second removed. Or a thief may have set the lost one. Taking power away is safe in both cases.

**Why it was undone.** Its tests passed, and the script found the product right. A model that tested it afresh then found five bugs in ten minutes, each twice and with a control:

| | Rank | What happened |
|---|---|---|
| walnut-1 | 1 | A redone policy that a freeze had left unfinished later overwrote the owner's newer one. A removed clerk got its key back, and emptied the account |
| walnut-2 | 1 | A partner's device removed an owner who had only rotated |
| walnut-3 | 1 | On a frozen account the redone veto waited behind a redone removal, and the heir took the account at the thaw |
| walnut-4 | 1 | One device's redo counted as a newer policy, so another never redid its own removal |
| walnut-5 | 3 | A phone redid a removal that the owner had undone on her laptop |

The first two harm accounts that the old bug left alone, and the attempt never stopped a thief who was quicker than the owner's device. So "taking power away is safe" was a wrong guess.

**The part that is fixed: a lost veto.** A wallet remembers each recovery that it has seen a governing key end, and keeps that list when it starts over. If one of those very recoveries is pending again, a governing device orders a veto. This has none of the faults above. It sets no policy, so it can overwrite none, and it waits behind no other redo. A recovery that the device never saw ended is left alone. A file of 0.5.0 has no list of its earlier vetoes, and a restored wallet has none of the lost ones. The test is `a_lost_veto_is_made_again_even_on_a_frozen_account`, in [safeguards.rs](../../crates/cli/tests/end_to_end/wallets/safeguards.rs).

**What a next attempt at the rest needs.** An order for a policy must be bound to the policy that it was made from. A rotation must be told apart from a removal, and a redo from an owner's own change. Only a resume that holds such accounts could stop a quick thief, and that needs a public mark on every change of keys, kept outside the lost blocks.

**Test.** A case among [the known issues](../../docs/known-issues.md).

## Second attempt: a device repeats only its own steps

The first attempt compared whole policies, and guessed from them what somebody had meant. Now a device keeps the keys that its own orders have removed, until it reads a later policy that lets one in again. If such a key is back, it orders the present policy without it. The lost rotation is made again as in the first attempt, since none of the five bugs was in that part.

| Earlier bug | Now |
|---|---|
| walnut-1 | The order is bound to the policy that it was made from, and that is checked whenever it is built. It is then made anew from the newer one |
| walnut-2 | Only this device's own `policy set` counts, and no rotation does |
| walnut-3 | The veto has its own order, which passes a freeze |
| walnut-4 | Removals are changes, so two devices' add up in any order |
| walnut-5 | It remains: a device that never saw its removal undone makes it again. That gives nobody any power, and letting the key in once more ends it |

**Not chosen.** Setting the device's own lost policy again, whole, would bring back a clerk whom another device had removed in the same lost blocks.

**What is left.** A thief who is quicker than the owner's device still wins, and that is now the known issue's case. Lowered limits, a first policy, a removal that needs approvals and one that 0.6.0 made are not made again.
A rotation that is made again keeps its label. If the chain had been restored before that rotation too, a wallet of 0.6.0 does not try that label's epoch, so it needs an update to restore the account.

**Test.** [shutouts.rs](../../crates/wallet/machine/tests/machine/succession/shutouts.rs) has walnut-1, 2 and 4, and [safeguards.rs](../../crates/cli/tests/end_to_end/wallets/safeguards.rs) has the three thieves and walnut-3 on real processes.
