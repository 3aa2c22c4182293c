# The bytes of version 2

## The problem

A version 1 statement named its reference block, and the owner signed that. A phone therefore needed a fresh header before it could
pay (one more round trip), and a witness died after 15 s, so the pool could not queue it and the phone had to stay online to rebuild it.
Version 2 lets the prover choose the reference. That one change raised the questions below.

## What a receipt names

| Option | Cost |
|---|---|
| The transaction id, which hashes the intent and the reference | The receipt grows by 40 bytes and changes its form. The payer learns the id only from the answer. Every replica hashes once more for each transaction. A gateway that waits for an intent cannot recognise it in a block if another gateway had it proved on another reference |
| **The intent id** | The reference is committed only through the batch digest and `entries_hash`, so an auditor needs the block to see it |

At most one transaction of an intent commits, so the intent id loses nothing that a payer needs. Old receipts and new ones are checked by
the same code. The proof still binds the transaction id.

## Where the reference goes in the log

A batch lists its distinct references once, and each transaction takes a 2-byte index. With the 8-byte deadline that replaces 41 bytes of
reference and lifetime, a transaction is 31 bytes shorter. We kept the 4-byte network prefix in each intent, though a batch could share
it: the archive serves intents in place from the log, and the prefix is what lets a refusal say "another network". It is 1% of the bytes.

## Old reclaim heights

A version 1 note says "reclaimable from block h", and blocks are now half as long and stretch. The first idea was to tell the kernel the
upgrade's height and time, so that it could convert. That needs both in every header, for good. Instead the chain clock of version 1 block h
is *defined* as h times the old interval, and version 2 counts on from there. An old height is then a chain time by one multiplication,
before or after the upgrade, and the kernel knows nothing of when that was. The price: on an upgraded network the clock is behind the time
since genesis by however long version 1 was down, so a wallet that has never seen a version 2 header cannot guess it from genesis.

## A close that old replicas can read

During a rolling restart old replicas follow a new leader, and stop on an entry that they cannot decode. The leader's applied state also
lags its log, so it cannot be sure which version the block that it closes will have. We made the rule total instead of making the leader
sure: either form of close may end a block of either version, and `Header::next_times` says what follows.

## The mailbox

The public tag is now a hash of the recipient's account and the address's tag, checked by the kernel. It stays 8 bytes, because the mailbox
index and its files are built on that. Matching one chosen mailbox costs about 2^64 hashes. Matching any one of 3 million costs about 2^42,
and buys the right to put unreadable notes in the mailbox of someone whom the attacker did not choose. We accepted that.

## The anchor's path

A dispatcher must give each claim the path from its anchor to a fresh block. Asking a replica for each costs a call on the critical path, and
stops the pool in an outage. Keeping the whole chain tree costs 44 MB a day. `RecentChain` keeps the last few full subtrees of each level,
and starts from one block's path, whose left siblings are exactly the tree's peaks at that height. An older anchor costs one call, and
that path is then brought up to any later reference from the recent nodes.
