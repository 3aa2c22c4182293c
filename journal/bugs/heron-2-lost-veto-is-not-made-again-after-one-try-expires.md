# heron-2: a lost veto of a frozen account is tried only once, and the vetoed heir takes the money

**Found by** a model that tested the fixes to ruled accounts' records. Its report comes first.

**Rank 1**, but narrow. It is a gap in 21251864 (caveat-2), and no regression: 9177c209 has no code to veto again (not run there).

**Promise.** policies (Limits): "A governing device that had seen the veto makes it again when it is next online, if the heir has not been quicker." PO17.

**Steps.** A veto is lost with its block. The operator freezes the account, as the fix's own test does. The owner runs `watch` while the provers are away for longer than its give-up time (5 s here, 120 s by default). The provers return, and `watch` runs for 20 s more on a sound network. It is stopped, the account is thawed, and the heir's `recover finish` commits. The heir pays out all 20.

**Seen.** In 2 of 2 runs the recovery stayed pending; the second went on to the thaw. With `--control` (provers stay) the heir gets `vetoed`. Without the freeze it is right, by luck: the void of the expired key is itself a veto.

**Cause** (read). The veto is an ordinary order with `give_up_after`. When it expires, only its void is left, and a void does not pass a freeze ("the operator has frozen this account"). Nothing orders another: `RecoveryPending` is told once for each recovery (`told_of`), and `veto_again` does nothing while the doomed veto counts as `unfinished_veto()`.

**Fix, suggested.** Give this veto no give-up time, or order a new one whenever the last is doomed and `has_lost_a_veto()` still holds. A signer that declines it once probably ends the same way (not run).

**Later.** Two more runs gave the heir the money. In one the owner also ran `balance` in a new process before the thaw, which did not help.

## An attempt, 67f5af36, which was undone

A veto that had expired no longer counted as under way, and each expiry made the wallet look again. The script, which keeps `watch` running, then found the product right.
But a new test failed. It let the veto expire in one `balance`, brought the prover back, and ran `balance` again and again, and the recovery stayed pending. The cause was not traced, so the attempt stayed out.
A guess is that the loaded veto does not yet count as stopped when a new process hears of the recovery. That commit has the test.

No give-up time was the other option, but a command could then wait for ever on a hung signer.

## The fix

That guess was wrong. An expired veto stays among the orders, because its void waits for the thaw. `make_way_for_a_veto` chose the first veto that nobody had cancelled, which was that one, so no later veto was built in the form that passes a freeze. An owner's own second `recover veto` meets the same code.

It now chooses a veto that is waiting or under way. The driver orders a new one whenever an order has expired or was withdrawn and the lost veto is still missing, and wakes one that an earlier run left dormant. Each lives for at least 2 s, so that a give-up time of 0 makes no tight loop.

**Test.** The two tests `a_frozen_accounts_lost_veto_that_expires_is_made_again_by_…` in [safeguards.rs](../../crates/cli/tests/end_to_end/wallets/safeguards.rs). Both failed before the fix. The script that found the bug now finds the product right.

**Cost.** Each expired veto leaves a void to be made after the thaw, and a line in the history. A signer that declines is not asked again until the wallet is next opened.
