# caveat-1: A guardian took a frozen account, although its owner vetoed in time

**Found by** a model that tested the manual's caveats.

**How it showed.** An account was frozen just after a recovery had begun. Its owner tried to veto for the whole delay. A second after the thaw, the heir took the account.

**Cause.** The delay ran on the chain clock, while the ledger refused all of the account's transactions. It could not tell that one was a veto.

**Fix.** Now it can. The kernel gives a stamp, which anyone can derive from the account and the nonce, to a governing key's transaction that ends a pending recovery and does nothing else. A freeze lets that through, once the least release is 6.
Nobody can start another recovery during the freeze, so the account makes at most one such transaction. It works in both versions of ruled accounts.

The wallet makes such a veto only after the ledger has called the account frozen, so other vetoes stay private. It drops the attempts that the freeze holds up, and sends the veto ahead of them.
At first it waited for a refusal. On a busy machine the test then timed out, as we read it because an accepted attempt hears none. So it reads the account before each veto.

| Other option | Why not |
|---|---|
| Publish each thaw in the rulebook, and restart the delay from it | No wallet of 0.5.0 can read a new Rule, and the list needs pruning |
| Pass thaws to provers beside the rulebook | A device's own proof would have to be refused too, and an honest heir would wait twice |
| Let through any transaction with no notes | A thief could rotate a frozen account |

**Tests.** `a_frozen_account_vetoes_ahead_of_its_stuck_payment_and_does_nothing_else` in [safeguards.rs](../../crates/cli/tests/end_to_end/wallets/safeguards.rs), `a_freeze_lets_a_veto_through_once_release_5_is_shut_out` for the ledger, and `only_a_governing_key_that_ends_a_recovery_and_moves_nothing_gets_a_vetos_stamp` for the kernel.

**Cost.** The ledger learns that a frozen account has vetoed. A thief with a governing key can veto during a freeze, as at any other time. The owner's wallet must be of 0.6.0.
