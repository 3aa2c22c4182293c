# theft-1: A thief who rotates first keeps a plain account (open)

**Known** since before release 0.5.0, which listed it.

**How it shows.** A thief with a phone's file gives the account a key of his own. The owner's phrase then finds the account, and can do nothing with it.

**Why no fix exists for a plain account.** Its state commits to one key, and the file must hold that key to pay.

1. The thief has the file, so he can make, byte for byte, any transaction that the owner's phone can. No kernel or ledger can tell the two apart.
2. Those include paying the whole balance away, and a committed payment is final. So whatever is done about rotations, the money that the account holds goes to whoever is first.
3. What is left is the address, and later payments to it. To win that back, the owner must replace the thief's state. She cannot open it, since he chose its salt and balance. So the ledger would have to let a transaction drop a state unseen, which breaks the chain of commitments, and destroys whatever the state holds without the supply knowing.
4. She would also have to prove a better right than his. The account's id comes from its first key, which the file holds too. Only the seed is hers alone, and showing it to a prover gives away every key.

A second key, named before the theft, escapes 3 and 4. That is what a policy is: the phone gets a `pay` role with a daily amount, and the governing phrase stays on paper.

**Weighed.** Giving every new account such a policy would make it owe fees and need the phrase for every change, and helps no account that exists. Having the kernel demand that a rotation's key come from the phrase needs a commitment that no present account has, and leaves 2 as it is.

Nothing was built. [The known issues](../../docs/known-issues.md) lead to its test.
