# Reservations: the ledger's half

## The problem

`accepted` rested on an agreement among all gateways, which [the gateway's half](keepers.md) describes. The ledger now keeps the promise: a reservation holds the nonce, and the sealed job waits on the replicas' disks.
Released wallets parse whole blocks and fail on an entry that they do not know, and log bodies are kept for good. So orders are in the log and in no block, and jobs are in neither.

## The choices

| Question | Chosen | Turned down |
|---|---|---|
| How a gateway can trust reservations that no header covers | As it trusts a row: a replica's word on a committed block. A replica counts an attestation only beside its own digest, so it shows a block only if a majority has the same reservations, or has already proved that block | A root in the header, which released wallets cannot parse |
| The digest | The XOR of each standing reservation's hash. It is zero when none stands, and a checkpoint need not store it | A running hash of all changes. It is state of its own, so every later checkpoint would need a new file, calm or not |
| How orders travel | Beside batches, uncounted, and dropped without a word | Among the batches, with a total credit. That was built first. A total never falls, so a pause had to end streams to take credit back |
| How the rate is shared | Each grant gives an equal part of what is saved, so idle gateways' parts come round again | Credit on demand, which costs a round trip and a field |
| Where `Reserved` comes among the checks | Last, after the controls and before a permit is used up | Before the controls. A replay knows only that the block rejected the transaction, and would count a freeze as a reservation |
| A stolen till that always has its next payment reserved | `Contest`: a signed rival that is held back closes the account to new reservations for five minutes | Letting a change of policy pass. With a fee it looks like a payment, and with an approval's stamp like a claim. Only the kernel could tell, and that would put in the log which transactions govern |
| A reservation whose parent was cancelled in the same block | It holds back only intents on its own old commitment | Rejecting by nonce alone, which would cost the payment after a cancel a block |
| A leap with a million standing | A block clears 16,384 accounts, and what is past its time holds nothing back meanwhile | All at once: seconds in one block, and slices of many megabytes |
| When a replica fetches jobs that it lacks | Always, twice a second | Only after a start. A job on two of three disks would be lost by emptying those two in turn |
| Explaining a rejection in the audit | It counts them, and how many nonces then went to a rival that the account had signed | Putting the orders in the archive. A leader could always leave a transaction out, so that would prove little |

Only the first way of sending orders, and the persistent maps below, were built.

`Contest` does not let the owner win. It returns the race to what it was without reservations, once the thief's accepted payments, of which there are at most 64, have committed.

## The model

[reservations-model.py](reservations-model.py) has one account, three gateways, five job stores, deadlines, patience, releases, freezes, a spent note and resumes.
Over 100,000 seeds it made 35,813 promises and broke none: 24,918 committed, 8,720 ran out of time, 1,766 were cancelled later, and 409 rested on a spent note. Without any one of 19 rules it fails, by seed 60,513 at the latest.
The twentieth, that a release names its grant, made no difference: a keeper now releases only for reasons that last.

| Rule that the first design lacked | Without it |
|---|---|
| `accepted` waits until the reservation lasts as long as the caller is promised | A patient caller is answered from the grant of an earlier, less patient one |
| Ancestors are raised as far | The parent expires, and takes the child along |
| A job is lost only if every replica lacks it | A majority of two emptied disks and a bystander ends a promise |
| A freeze releases nothing | Our first rule released. The parent then committed after the thaw from a stray batch, and its child was gone. It took 60,513 seeds to show |

## What it costs

At 30,000 promises a second a block has 3,750 grants and as many commits. This is one thread's CPU for such a block with 960,000 standing, in a scratch program around the one module.
It is the median of 40 blocks, in two runs on a machine under a load average of 90, so only the ratios are sound:

| Accounts | Indexes by time and keeper | Judging, ms | Changes, ms | Freeing, ms | Memory |
|---|---|---|---|---|---|
| A persistent hash trie | Persistent red-black trees | 6.5 and 7.0 | 104 and 112 | 32 and 34 | 1.07 GB |
| The same with 8 branches in place of 64, one run | The same | 12.7 | 150 | 31 | 1.09 GB |
| A persistent hash trie | Sorted chunks | 6.3 and 5.5 | 81 and 72 | 26 and 25 | 0.97 GB |
| **Rows in 65,536 buckets** | **Sorted chunks** | 1.9 and 2.2 | 51 and 62 | 6 and 8 | 0.60 GB |

The memory includes the program's own million intents. [The first design](reservations-persistent-maps.patch) took more than the block's 125 ms. Copying a node of pointers touches each one's cold count, and so does freeing it.
We guessed that narrower nodes would help, and they only added misses.

The limit is about 5 ms: 7,500 hashes, and four misses of the cache for each change. The profile is now flat. Its largest parts are copying and freeing the 256 pages of pointers, fresh memory, and copying buckets.
What stands in the way is that each block's state is a snapshot. It is also on the way from a close to its attestation, since the digest goes with that. Blocks are stretched whenever there are promises, which spreads the pages' cost over more of them.
`what_a_promise_costs_the_ledger` in the ledger's tests measures whole blocks.

On real processes, `what_promises_at_the_full_rate_cost_the_replicas` offered three replicas 30,000 jobs of 1.5 kB a second for 8 s, with their orders. All 240,000 were granted on each, and took 366 MB of each disk.
A bundle was on all three disks after 51 ms at the median, and 0.5 s at most. Each replica used 28 to 32 µs of CPU for a promise. That is one run of the tests' build, on three busy cores, and nothing committed in it.

With nothing reserved, a transaction costs one comparison, a slice no byte, and an attestation 34 bytes.

## What the tests found

| What we first built | Found by | The mend |
|---|---|---|
| Every change to an account first dropped what had expired | The random test: a parent that committed in the block in which its time ended took its child along | Commits are taken first |
| `data/jobs/` was "in no backup" since no code put it there | A test that looks for the witness's bytes in every file of the network | [`tally backup save` copied the whole folder](bugs/saved-backups-held-sealed-jobs.md) |

## What is left

- A stolen gateway key can adopt and release any reservation, and overwrite a stored job.
- A new leader does not know of the operator's pause. The operator renews it each second, so a grant can slip in only if the leader changes just before the rulebook is ordered.
- An emptied replica votes before it has fetched the jobs again, but [is not ready until then](bugs/elm-4-an-emptied-replica-says-that-it-lacks-no-job.md).
