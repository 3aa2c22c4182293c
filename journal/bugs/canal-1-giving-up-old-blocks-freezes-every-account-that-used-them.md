# canal-1: giving up old blocks freezes every account that used them (partly open)

**Found by** a model that tested the fixes of 0.6.0. No release has the option.

**How it showed.** After `resume --give-up-old-blocks`, a wallet that was last online in the hole could not pay, and an account with a transaction there could not be restored. The manual said that balances stay.

**Cause.** After any resume a wallet asks for the last block that it saw, and waited for it for ever. A restore reads every transaction of the account.

**Fix, of the first.** The refusal of a header now carries the block's hash and path if the chain tree has them ([canal-3](canal-3-after-a-forced-resume-wallets-cannot-pay-while-the-store-is-down.md)), and otherwise the first height after the hole. If the signed header there records no loss that is new to the wallet, its block was not replaced. The account's proof still checks its state.

**What is open.** Any wallet that must read a transaction in the hole waits for ever: a restored one, a device that had missed it, or one that starts over because the resume also lost a block that it saw. A wallet that knew of an unclaimed note there keeps asking for its path.

- If the account's *last* transaction is in the hole, no restore can exist. Its balance was only in that transaction's sealed record, and the ledger has a hash.
- Otherwise a wallet could go on from the newest record. That was tried, and failed: see below.

The manual and the resume's refusal now say what the option costs.

**Test.** `a_wallet_pays_on_from_a_state_whose_blocks_were_given_up`, and `given_up.rs` of the wallet's machine. The known issue's case shows the restore.

**Cost.** None.

## An attempt that failed: going on after the hole

In about 15 lines of the wallet's machine, a walk that was refused twice as `NOT_HERE_YET` took the oldest record that it had as its start. It ran against the machine's test chain, with one payment in the hole and a restore from the phrase.

| The account | What the restored wallet did |
|---|---|
| Plain | It showed the right balance. Given the key from the hole again, **it paid it a second time**, and so too a key from before the hole |
| It had claimed a note before the hole | The same, and it listed the claimed 50 as unclaimed |
| It had rotated before the hole | It was locked out. The new owner key follows from the rotation's random key, which is only in that record |
| It had set a policy before the hole | It was locked out. Later records hold only changes to the rules |
| Its last transaction was in the hole | It waited, as before |

We had guessed that only the hole's own records would be missing. But each block names the account's block before it, so the hole also hides all that is older.
The refusal in that run was made up by the test, as a lying gateway could make it. So the attempt turned a wait into double payments, on networks with no hole too, and it stayed out.

A key that was paid in the hole is in no surviving byte, so no wallet that goes on can keep the promise that a key pays once. What could still be built is a rescue, asked for by name, that only moves a plain account's balance to a new account.
