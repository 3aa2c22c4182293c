# canal-1: giving up old blocks freezes every account that used them (partly open)

**Found by** a model that tested the fixes of 0.6.0. No release has the option.

**How it showed.** After `resume --give-up-old-blocks`, a wallet that was last online in the hole could not pay, and an account with a transaction there could not be restored. The manual said that balances stay.

**Cause.** After any resume a wallet asks for the last block that it saw, and waited for it for ever. A restore reads every transaction of the account.

**Fix, of the first.** The refusal of a header now carries the block's hash and path if the chain tree has them ([canal-3](canal-3-after-a-forced-resume-wallets-cannot-pay-while-the-store-is-down.md)), and otherwise the first height after the hole. If the signed header there records no loss that is new to the wallet, its block was not replaced. The account's proof still checks its state.

**What is open.** Any wallet that must read a transaction in the hole waits for ever: a restored one, a device that had missed it, or one that starts over because the resume also lost a block that it saw. A wallet that knew of an unclaimed note there keeps asking for its path.

- If the account's *last* transaction is in the hole, no restore can exist. Its balance was only in that transaction's sealed record, and the ledger has a hash.
- Otherwise a wallet could go on from the newest record. We read that code and did not try it, for lack of time. Records of a ruled account are changes to the one before, keys follow from each rotation, and the lost records hold the keys of orders, so skipping them could pay an order twice. Nothing proves to a wallet that a block was given up, so a lying gateway could cause all that.

The manual and the resume's refusal now say what the option costs.

**Test.** `a_wallet_pays_on_from_a_state_whose_blocks_were_given_up`, and `given_up.rs` of the wallet's machine. The known issue's case shows the restore.

**Cost.** None.
