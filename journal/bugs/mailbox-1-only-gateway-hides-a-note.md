# mailbox-1: a wallet's only gateway can hide a note from it (open)

**Found by** a model that read the record.

**How it showed.** A gateway with a true certificate left the notes out of its pages and listings. A phone that reached no other saw 0 of 700, with no error.

**Cause.** A header commits to the notes by position. So a page proves that its notes exist, and nothing proves that a mailbox has no others. A wallet has two gateways list its mailbox, which needs two.

**What is left to try.** No change of the wallet alone can work: with the notes left out, every signed byte that it receives is what an honest gateway would send to an account that was not paid, short of reading whole blocks.
Only the first has been run, as told below.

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

## The one way within the released formats, tried

A small client read every block through the lying gateway, checked each against its header, and looked for its own tag. 200 accounts had paid it.

| | Notes found | Bytes |
|---|---|---|
| The mailbox's page | 0 | |
| Every block | 200 | 331 a payment, of which 306 are the intent, and 461 for a block with none |

So it is sound, and it cannot be shipped. At the brief's 15,000 transactions of that size a second, each such phone would read 4.6 MB a second. The slowest link that must work carries 8 kB, and falls behind for good at 26 a second.
A wallet cannot keep this for emergencies either: one that reaches a single gateway is in that state on a network of one gateway, and whenever the others are down.

## Why nothing cheaper exists in those formats

1. A wallet reaches only gateways. What it can check is what the replicas or the authority have signed, and of those only headers depend on payments. No call has a replica sign anything on request, and no rule of the ledger reads a tag, so no transaction of the wallet's can probe its mailbox.
2. A note changes nothing under a header that is indexed by its payee. Accounts are indexed by the payer, nullifiers by a value that only someone who has seen the note can compute, and notes and transactions by position.
3. A tag is bound to a header only through the hash of its whole intent. That is one flat SHA-256, so no part of an intent can be checked without the rest.
4. Suppose that a wallet says "no note" without having seen some intent of a block, with its outputs. Take the history in which that intent pays the wallet. A liar withholds it and gives true proofs of all else. The headers differ only in hashes whose inputs the wallet has not seen, so it says the same, wrongly.

So with one gateway a wallet must read every intent that has an output, or never say "no note". The second refuses every balance on a network of one gateway, which 0.5.0 serves, and breaks the promise that one well gateway is enough.

This is no limit of every design. A signed listing or a tree of mailboxes would end it for wallets that demand one. Either is a new format, so the bug stays open.
