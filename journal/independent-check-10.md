# The independent check of 16a0cbe7, on one machine and beside a country's load

**The check fails, on limits of time. No answer was wrong.** Four of the six networks passed. `five` and `changing`, which are what `tests/independent/check one-machine` runs by default, did not. Nor did the two runs with a spike on separate machines.

A model that wrote none of the product's code made these runs. It changed no limit, seed, fault or workload. The program lacks one later change, 072be368, to how a phone dials. That was only read.

## On one machine

Every network ran once, at its default load. They had 23 minutes and 30 hardware threads, so two to four ran at a time, and `five` began 9 minutes after `changing`.
Other tests took up to 4 of those threads in the first 10 minutes, and a `cargo test` had the machine's other two throughout.

| Network | Transactions/s | Checked | Verdict |
|---|---|---|---|
| `regions` | 596 | 133,408 calls | Passed. The longest wait was 2.9 s |
| `wallets` | 553 | 5,998 commands | Passed |
| `upgrade`, from 675d7b9a | 565 | 6,947 commands of the old wallets | Passed. All 98,709 taps were paid |
| `eras` | 609 | 88,926 calls, in 44 eras | Passed |
| `five` | 5,441 | 723,428 calls, and 3,874,414 transactions replayed | **Failed:** 14,321 late outcomes, by up to 22 s. The independent client found no violation |
| `changing` | 4,981 | 389,573 calls, and 3,561,770 transactions replayed | **Failed:** 51 stalls of up to 12 s, 3 listeners told late, and 148,434 late outcomes, by up to 100 s |

No process crashed, and no alarm was left. Every accepted payment that did not commit had met the loss of all replicas' power. The generator kept up only in `upgrade` and `eras`.
Of the taps, 0.5% went unpaid in `five`, and 8.2% in `changing`.

### Where the late outcomes fell

| After | `five` | `changing` | The 30 threads were busy |
|---|---|---|---|
| A pause of every prover. In `changing`, packets were small then, and more faults followed | 13,233 | 25,144 | 84 to 90% |
| A kill of every gateway | 275 | 3,707 | 79 to 88% |
| A loss of every replica's power. In `changing`, a zone was cut off 14 s later | 813 | 119,563 | At most 85% for `five`, and 85 to 95% for `changing` |
| Other faults | 0 | 20 | |

So they follow any fault that leaves a backlog. **A starved machine does not explain them all.** The outage of `five` came when it was the only network left, and 813 outcomes were still up to 2.1 s late.

The cause is not traced. These are the clues:

- While they fell due, the benchmark's own calls for the replicas' status went unanswered too, and those pass no gateway. That holds for all of `five`'s, and for 145,104 of `changing`'s.
- In `five`, the Python client has another link to the same gateways, and it never waited 5 s.
- Only 3% of the late phones were cold, against 10% of all phones. So this is not accept-1.

That points at the benchmark's process or at its link, whose outgoing packets one thread of the check's switch carries. No run tested that guess. The next should run `five` alone, with its load split over several links.
The guess does not cover the client's own stalls in `changing`.

## Beside the country's load

### An excerpt in place of a replay

The judge replays every transaction in Python. It took 5.5 GB for the 3.9 million of `five`, and a country's run has 50 million accounts besides. The client also probed each gateway ten times a second, and there are 54.

| Option | Verdict |
|---|---|
| Copy and replay every block | Not tried, for those sizes |
| Play only the wallets' stories, as last time | They check no proof, no read's age and no limit of time |
| Copy the headers, and at the end read the client's own histories with proofs | Chosen, as `record --excerpt`. The checks of answers and of time run unchanged |

A history is whole if its receipts lead with no gap from an unopened account to a proved state. [The README](../tests/independent/README.md#beside-a-large-load) says what an excerpt leaves unchecked.

### The runs

The client had a machine of its own, and called two gateways of each region. The runs have [the load test's numbers](country-again.md).

| Run | Checked | Verdict |
|---|---|---|
| 8: an earlier build, at 30,000 taps a second, with a region cut off | 26,549 calls and 749 forgeries, beside 4,276,873 transactions | The client found no violation. The longest wait was 2.3 s |
| 9: `country.toml` on 145 machines, with a region cut off and then a spike to 100,000 | 104,055 calls and 2,904 forgeries, beside 15,091,123 transactions | **Failed:** 18 stalls of up to 8.7 s |
| 10: `announced.toml`, with that spike and no cut | 95,867 calls and 2,866 forgeries, beside 16,930,682 transactions | **Failed:** 34 stalls of up to 14 s, and 5 listeners told late. Every listed stall was in the spike |
| 12: 30,000 taps a second on 67 machines, with no mirrors and a region cut off | 57,922 calls and 1,753 forgeries, beside 8,787,320 transactions | The client found no violation, and its longest wait was 2.6 s. The benchmark's audit, as its operator reported, **failed** on 48 late outcomes |

The records of runs 9, 10 and 12 were too large to fetch, so each was judged on its own machine. Only the verdicts and the calls' times came back.

In run 9, the cut itself cost the client little: its payments' median went from 0.45 s to 0.5 s. They slowed to 0.75 s when the region **returned**, at second 150. The ten stalls that the verdict lists began at seconds 200 to 229, before the spike, and at 253 and 254, within it.
The load test's operator traced that to gateways which left lagging mirrors for the replicas, and listed it as region-4.

The benchmark called that run invalid. Its audit found no fault with money, but 6,783,267 late outcomes, and 43% of its taps went unpaid.
From second 285 the client was served as in calm, while the benchmark's rate went on falling to about 9,000 transactions a second. So at the end, the six gateways that it called, the pool and the ledger were not what held the load back.

## Why `regions` failed last time

It ran alone at `--scale 0.02`, while builds and tests filled the rest of the machine.

| Program | Threads | Verdict |
|---|---|---|
| c8f3cffd | 3, shared by mistake with a second network | **Unfinished.** The replicas could not keep a leader |
| 11e7f655 | 3, always full | **Unfinished.** An emptied replica took 106 s to catch up, so the faults outlasted the load |
| 11e7f655 | 6, 89% busy | **Failed:** no stall, but 64 outcomes up to 2.8 s late, while the generator was 2.7 s late |
| 3c62f6d6, which clears a backlog by urgency | 6, 92% busy | Passed |

Its 23 servers, its load and its switch take about five threads in calm. A restart of all five replicas then needs more, for they replay at once. So its failures were most likely the machine's.
One run of each cannot say how much of the last pass was due to the gateways' change.

## Reviews

| What | How it was tried | Result |
|---|---|---|
| The curve code for AVX-512 | It was read, and compared with the libraries on 931,740 signatures, of which 312,320 hold, and on 423,943 agreements. They had scalars and limbs at their edges, parts of small order, second spellings and flipped bits, in groups of every size up to 41 | No difference. That its time is constant was not measured |
| Stored data | That of releases 0.1.0 to 0.4.0 was opened by the final program. Each network then paid, verified an old receipt, restored a wallet and passed its audit | All passed |
| notary-2 | The notary was emptied, or rolled back. All replicas were rolled back 3 s later, and an old copy of the operator's folder resumed | The freeze and the ceiling stayed |
| notary-3 | Seven rollbacks and resumes, while a revoked officer tried to freeze an account | Every resume worked, and every freeze was refused |
| notary-4 | A drill's data went under one, two and three replicas. The fix might have shut out older chains, so a network that 0.4.0 had resumed, or had only restored, was upgraded too | Two or three such disks served nobody. The real disks then served, and so did the older chains |
| notary-5 | Every `archive/` was deleted, with an old notary and with a rollback, and every node was restarted | The replicas served in the first case only, as they should. **But the dispatcher waited for a block for as long as the wallet tried, so nothing was proved.** That is the known issue archive-2 |
| The clock of a new network | One replica started 30 s early, and the lead moved 13 times | No leap, and a reclaim window had ended when it should have. An early end was not tested |
| The same | By reading, its first fix made a leader wait 4 s for a peer that was only replaying | Its author mended that in 8a8ba0c2 |
| Phones' budget | A wallet paid through a proxy that began to drop datagrams | Each payment was made once. The first took 1.2 s with UDP blocked, 8.1 s if large requests were dropped and 3.6 s if large replies were. Later ones took at most 0.2 s |
| The wallet's early end of an order | By reading, and by 5,334 commands of the stories through ten kills | Sound, since every attempt has a random salt and so only one possible parent |
| promise-3, and the gateways' clearing of a backlog | By reading | No fault was found |

**listener-1 was the check's own mistake.** Its message gave a note's age as the length of a call. It now gives both, and the rule is the same.

### Changed tests

| Commit | Test | Is it as strict? |
|---|---|---|
| 405df877 | A storm's seeds | Yes. The same seeds must pass, and every case must still come up, though it may take more seeds |
| a0a41635 | The count of rejections | It is stricter about the spent note. It no longer sees a batch that is stored twice, which the design allows |
| 8f2493d3 | A pair's leader wakes | Yes. The case is harder, and the bound is the same |
| 0e0ae415 | A held read's pings | Yes, together with its new twin for datagrams |
| 96e02aae | The audit of a blackout | It is as strict as the manual's older rule, which the code had missed. It allows up to 0.875 s more for each blackout than the code did |

## Not checked

- `five` and `changing` on an idle machine, and the `peak` network.
- On separate machines, any fault but the cut of a region.
- S3, the scaler, view keys, outside signers and the bindings. Backups and resumes were tried only without load.
