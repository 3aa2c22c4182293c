# One precondition in place of six guards, and lists as one transaction

## The problem

At 675d7b9a the machine paid a key once. Six guards in the I/O shell kept one debt from being paid under two keys: lists, payouts, requests,
refunds, spellings and new tries. Each kept its own set of keys, each had been added for one bug, and only tests on real processes reached them.
Three reacted to a loss of blocks and three did not, and a plain payment had no guard. That was client-7: the phone cancelled `rent`, the
void's block was lost, and a plain `balance` on the tablet paid its saved order.

## The design

Five of the guards said the same thing: *withdraw this order if the history that it was checked against has changed*. An order now carries a
`Precondition`, which gives it subjects (a request, a refunded payment, a spelling, a payout). When the machine settles a transaction from
elsewhere, it withdraws the orders that share a subject with it. A loss of blocks changes all of the history, so it withdraws every order, also
when the device saw no lost block and only `restored_ms` rose. The sixth guard dates a new try against voids, and moved into the machine as it was.

| Option | Why not |
|---|---|
| Withdraw every checked order on any transaction from elsewhere | It needs no subjects. But every key on the command line is checked, so any payment on a second device would drop the first one's saved orders |
| Fail and void every order at a loss | It would also stop a repeat. But the first payment after a loss is usually the one that finds it, and would fail for no reason |
| Tell orders from before and after the restore apart by `restored_ms` | That is a date, which can be wrong. A waiting caller gives its order again, which needs no date |
| Save the precondition with the order | It changes the file and its write-ahead copy. A loaded order takes the strictest one, as it did before |
| Build the index of subjects only when another device's transaction comes | Each payment of a request asks the index whether another is under way, so a batch of 10,000 would rebuild it 10,000 times |

A plain payment has no subject, and costs the index nothing. The first version made an idle wallet 408 bytes against its bound of 400, and
the device's proof time is now kept in milliseconds to make room.

**What no design removes.** A key that is given afresh after its void was lost can pay: the device's file and the ledger are then exactly as
if the cancel had never been. A call that waits right through the loss counts as such a repeat. An attempt that was signed before the loss is
out of the wallet's hands, and only the chain clock's leap at a resume ends it.

## Lists

wallet-6 was a list of over 1,024 that an outage cut between two transactions. A list that added new keys to an unfinished one could also end
partly paid, since the unfinished one has an attempt of its own at large. Both were held together by ties between orders and by rules for
lists that were half paid. Now a list is one transaction, and both kinds are refused before anything is saved. The ties and those rules are gone.

Pulling the unfinished payment into the list's transaction was considered. Its old attempt can still win the nonce, so that only narrows the race.
Refusing lists with keys that are *paid* was considered too, and would break the repeat of a list that 675d7b9a left half paid.
The bindings have no payouts, so they got `pay_each` for long lists.

Reading the code for this found another way to half a list. After a restart, orders of unknown age wait to be given again, and repeating one key
of such a list woke only that one. It now wakes them all.

## Tests

`preconditions.rs` races two devices that give four kinds of debt under different keys, on bad links, through crashes and losses of blocks. In
100 seeds each debt is paid once. With the precondition left out, the request, the invoice and the wage are each paid twice within ten seeds.

`wallets/random.rs` runs two real wallet files against each other through three restores for each seed, and holds their answers against a freshly restored device.
Nine seeds pass. With the withdrawal at a loss taken out for plain payments, seed 1 still passed and seed 2 paid a cancelled key, so both run by default.
