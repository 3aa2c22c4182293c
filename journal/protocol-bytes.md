# The bytes of a transaction

## The problem

At 400,000 transactions/s, three replicas on one machine write each statement three times to one
disk. A first `dd` with synchronous 4 MB writes gave 248 MB/s on a busy machine, so every 100 bytes of
a statement cost 120 MB/s of a budget that is a few hundred. Each byte is also hashed by a gateway and
three replicas. The formats freeze on release, so this had to be settled first.

## Options, counted for one note in and one out

These are byte counts, not timings.

| Choice | Plain version | What we did | Saved |
|---|---|---|---|
| Network | The 32-byte id in each statement | The id goes into the hash; 4 bytes stay so that a mix-up can be named, not reported as a bad proof | 28 |
| Expiry | A `u64` | One byte of lifetime, which also makes reference + 61 impossible to encode | 7 |
| Sealed note | The whole note | Without its recipient, whom the opener knows | 32 |
| Serial, salt | 32 bytes each | 16: enough to hide an amount | 32 |
| Tag | 32 bytes | 8. A collision costs a wallet one failed unsealing, and anyone can write to any tag anyway | 24 |
| Prover's key | With each statement | A table in the batch, and a 2-byte index | 30 when provers share a key |

The result is 455 bytes: 155 fixed, 36 for the nullifier, 120 for the output and 144 for the record.

We left two savings. The reference hash (32 bytes) repeats across a batch and the old commitment (32)
is already in the ledger, but dropping either means that a stored statement no longer hashes to its id
by itself. Every reader would have to rebuild it, and a receipt could not be checked from the block alone.

Amounts are fixed-width on purpose. A variable-length integer would save about 14 bytes and leak each
amount's size through the length of the sealed bytes. A memo's length does show.

## Encoding

Protobuf is not canonical, so it carries the hashed bytes and never defines them. Everything is Borsh
except the statement and the batch, which replicas read in place: decoding is a bounds check and one
hash, with no allocation for each statement. A batch's digest covers ids, not statements, so no byte
is hashed twice.

## Things that the shape of the design forced

- **Funded accounts are outside the network id.** An account's id hashes the network's, so the
  network's cannot hash its accounts. They go into block 0 instead, whose parent is the hash of both parts.
- **All funded accounts have one balance.** A wallet restored from its phrase has no record for its
  first state. With one public balance it can derive that state, and the supply can be audited. The
  price is that these opening balances are not secret; an issuer who minds mints and pays instead.
- **The header holds its list lengths.** A path checked against a known length has a fixed depth, so
  leaves need no second hash to keep an inner node from passing as one.
- **The header covers rejected transactions too** (`entries_hash`). Otherwise an auditor could check
  that what was accepted was right, but not that what was rejected was wrong, and a replica fetching old
  blocks could not check what a peer gave it.
- **A nullifier's era must have begun.** The kernel guarantees it, but the ledger checks again: one
  stolen prover key could otherwise make every replica create four billion trees.

## A mistake caught early

Checked headers are cached, so that thousands of receipts share two signature checks. The first
version looked the header up, and handed back the receipt as it came. A gateway could then send a known
header with junk attestations, the check would pass, and the wallet would store a receipt that no
third party would accept. `Receipt::check` now returns the attestations that were really checked.
