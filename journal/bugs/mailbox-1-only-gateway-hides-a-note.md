# mailbox-1: a wallet's only gateway can hide a note from it (open)

**Found by** a model that read the record.

**How it showed.** A gateway with a true certificate left the notes out of its pages and listings. A phone that reached no other saw 0 of 700, with no error.

**Cause.** A header commits to the notes by position. So a page proves that its notes exist, and nothing proves that a mailbox has no others. A wallet has two gateways list its mailbox, which needs two.

**What is left to try.** No change of the wallet alone can work: with the notes left out, every signed byte that it receives is what an honest gateway would send to an account that was not paid, short of reading whole blocks.
None of these was built.

| Way | Cost |
|---|---|
| Read every block since the cursor | Sound, but the whole ledger's traffic goes to each phone |
| A tree of mailboxes under the header | Wallets of 0.5.0 parse headers strictly, and every replica updates one more tree for each note |
| A replica signs the listing: the mailbox, the range, the positions and its tip | Replicas are trusted not to lie, so one signature will do. Only a wallet that reaches one gateway need ask. But each such sync then reaches a replica and not a mirror. And a liar can pass for a gateway of 0.5.0, so the charter must say that all are newer |

The last is the one to build. It changes the public API, the gateway, the replica and the charter together. A wallet that gets no signed listing must then say `unavailable`, and give no balance.

**A second look** found that this is not enough either, and nothing was built, for want of time to make it whole.

- A wallet has the least release on a gateway's word, and a liar can keep back a newer charter. So only a `client.json` that is shipped anew could say that listings must be signed, and a wallet with an older one stays as it is.
- The balance is not the only answer that rests on an absence. So do `overdraft`, a request's `expired` and a hold's expiry, and those wait for no listing today, also with two gateways. Each would have to wait for a signed one whenever a second gateway is slow.
- That sends reads to the replicas just when gateways are overloaded or away, which is how [a flood of reads](../../docs/known-issues.md#gateways-and-the-pool) costs them their leader.

Whoever holds the whole of a gateway's keys can already have any transaction accepted, so this protects only against a stolen TLS key or a broken gateway.
