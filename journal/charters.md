# One signed document for every key

## The problem

At 447d41e the replicas' keys, the pool's key and the TLS authority were fixed at genesis, and the advice after a theft was to start a new network.
The one step that the manual gave for the issuer did nothing: `issuer.key` is the wallet's seed, so a thief follows every rotation.
Three million phones cannot update together, and some sleep for months.

## What was chosen

A **charter** lists all the present keys, is signed by the authority, and is ordered through the log. The options below were weighed on paper, not built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How a wallet learns when a key set ended | Two charters: one changes the members, and the next names a height at which that was seen to hold | A height named in advance leaves a signed, false document if the order comes late. A proof through `entries_hash` needs an old attested header and all its digests for each link, and those may be in the object store |
| What a wallet keeps | Only the newest, which repeats every earlier key | A chain of deltas must be fetched whole, and carried whole in an offline receipt |
| Adding replicas | The first set stays good, and replicas prefer its majority for one block | Ending it would stop every wallet of 447d41e on the way from 3 to 5. The price: two stolen first keys still forge a header until one is replaced |
| Naming a signer | A key number that is never reused | With the replica's index, an attestation that waits across a change of key is ambiguous |
| Telling a wallet | Each reply names the serial, and the client holds that reply until it has the charter | Fetching when a header fails misses the pool's key and revoked gateways |
| A wallet that slept through a new TLS authority | The server sends the charter after its certificate, if the hello asks | A second, unverified connection is another round trip and another path to get wrong. Sending it always breaks other TLS libraries |
| A phone's clock | Expiry is judged by the charter's date, and certificates hold from 1975 | The phone's own |
| The issuer | The charter names another account | A rotation to a new seed fails once the thief has rotated first |
| Where the charter lives in a process | In `Genesis`, shared by its clones | Passing it to every check of a header touches every crate. The ledger's rules read only their own copy, which follows the log |

Provers keep their old pool keys, so old wallets go on paying. A prover that lacks the newest one leaves the pool, as it would call good witnesses bad.
A checkpoint gains an appendix only once a charter or a control is used, so a mixed network can still trade checkpoints.

## Controls

A control carries a serial, because any gateway may order a signed directive again, and an old freeze must not undo its unfreeze. Permits only add, so they need none.
A stopped transaction is refused as "unknown" and never as "never", so lifting a control takes no answer back. A wallet of 447d41e sees an unknown cause, prints the
message, tries again, and fails at its deadline.

Gateways do not copy the controls, since the permits can run to millions. So a stopped attempt costs a proof, as an open account's empty transaction does.
Unused, controls cost the judge one comparison a transaction. With a million accounts and blocks of 20,000 on two cores of a busy machine, the `measure` example
took 66 to 79 ms of CPU a block before the change and 66 to 86 ms after it, in 5 alternate runs of each. Five more on all cores, in the other order, gave 75 to 96 and 74 to 100 ms. That noise would hide a few percent.

## Under load

`evening-peak.toml` ran for 100 s with no burst on 32 quiet cores, at 17,200 transactions a second. Every 2 to 5 s one command ran: renew; replace the tickets' key, the issuer,
the pool's key, the provers' credential, the TLS authority and a dispatcher's key; add two replicas; remove them; replace each replica's keys.

| Seed | p99, ms | Worst 10 s | Longest stall | Unpaid | Audit |
|---|---|---|---|---|---|
| 29581 | 666 | 866 | 319 ms | 0 | Clean |
| 11069 | 715 | 930 | 330 ms | 0 | Clean |
| 29648 | 728 | 964 | 251 ms | 0 | Clean |

The worst window holds the end of the old TLS authority. Every connection between servers that was made under it closes at once, and 2,100 to 2,500 of the benchmark's
reads, which are not retried, failed in that second. Closing each node's connections as it takes up its certificate would spread that out.

A network made by 447d41e was also upgraded node by node. Its old wallet paid 29 times with no failure through a renewal, a new pool key, 3 to 5 to 3 replicas and a killed first replica.

## Mistakes

- `replicas move` wrote the new address into the operator's list first, and then could not reach the leader if that was the replica to move.
- A gateway repeated a control's refusal for 2 s to every intent of the account. The independent check caught a new mint being refused after the ceiling was gone. It now repeats it only for the same intent.
- The first rule for a new block's proof refused every set that had lost a key, so a replica that was catching up could not have used its peers' proofs of older blocks. It now goes by the charter in force at that block.

## Not covered

The authority's own key cannot be replaced. A replaced set still proves headers up to its last height, and after a restore that lost blocks that may be above the tip.
