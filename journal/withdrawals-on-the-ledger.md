# Withdrawals on the ledger

## The problem

A shop withdraws a request, and its link is paid all the same. The till that withdrew it says `late`, and the shop refunds. Another till, or the other server of a parted pair, says `paid`, and the shop delivers.
Scripts showed both in 3 of 3 runs ([caveat-5](bugs/caveat-5-two-tills-give-opposite-answers-about-one-request.md), [caveat-32](bugs/caveat-32-parted-pair-gives-opposite-verdicts-and-one-changes.md)). Two devices share nothing but the ledger, so only the order of blocks can decide for both.

## Options

None but the last was built, so they have no measurements.

| Option | Why not |
|---|---|
| Other devices give null for `late` | A restored file would lose every verdict, and stamps would be useless |
| The claiming device records its verdict | It costs nothing. But the claimer may not know of the withdrawal, and then a confirmed one is undone |
| A pair refuses while it is parted | It does nothing for two tills, nor for a link that fails during the call |
| A note to the account's own mailbox | Payments and withdrawals would come in one stream, 1,024 to a transaction. But 0.5.0 would print each as a payment, a tier would charge it, and a till may pay nobody |
| A typed extension of the record | About 25 would fit in a record, against 12. It needs a new kind of work in the wallet's machine, and a file of 0.5.0 that had read one could not use it after its update |
| **Void a key that is made from the id** | Chosen |

A void is already saved before it is sent, repeated after a crash or a loss of blocks, and read by every device. Earlier releases store it too, so their files learn of the withdrawal when they are updated.

## What had to be added

- The first void dates the withdrawal, where for any other key the last one counts.
- A claimed payment's verdict needs nothing more, since whoever has read the claim has read every earlier record. An arrival is listed before any claim, and a listening device reads only its mailbox. So a page of arrivals that pays a request first reads the account.
- `withdrawn` is said only once the mailbox has been read up to the void, since a payment just before it settles the request.

## What it cannot do

An account that has never had money can make no transaction, and nor can a view key. We tried to design a withdrawal that the account's first transaction carries. If another till makes that transaction, the late void must either change its verdict or disagree with it.
Refusing would stop a new shop's first steps through the manual. So those withdrawals stay in the file, as before.

## The cost

A withdrawal takes a proof and a block, waits while the pool is down or the account is frozen, and counts among a role's daily transactions. One transaction carries at most 12. A page of arrivals takes one more read of the account.
