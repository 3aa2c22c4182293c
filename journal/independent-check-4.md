# The independent check after the fixes for outages

**Commit d92b42f fails the check.** It gave no wrong answer about money, and the outage that failed [the last round](independent-check-3.md) now passes.
But after every prover was paused for 10 s, phones waited up to 10.6 s for a receipt, where 5 s is promised. The run was made once.

A model again read only the design, the docs, the `.proto` files and `--help`. Two promises were new, and each has doctored records:
a job that shows its `pass` is not pushed out by rivals, and `GetNotePositions` lists exactly a mailbox's notes. Release 447d41e has neither, and is excused both.
No check was loosened. [PROMISES.md](../tests/independent/PROMISES.md) has the list.

## The run

Two networks ran side by side, in three zones 10 ms apart. Each replica had a virtual machine of 2 cores. Each zone had one of 3 cores for two gateways,
and one of 2 cores for a dispatcher and 330 provers of 4 timer slots. Each network's client, `tally bench` and replay shared one of 8 cores.
The load was `real-phones.toml` at `--scale 0.3` with 600,000 wallets, about 5,400 transactions/s, and `tally bench` was told of the faults.

| Network | Replicas |
|---|---|
| Five | 5, with zones named, and controls |
| Changing | 3, with no zones named. It began on 447d41e, and its 15 nodes were upgraded from 15 to 58 s. During faults two replicas were added, one got a new key, and two were removed. From the upgrade on, they were set to keep 128 MiB of blocks and 64 MiB of log on their disks |

The faults were the last round's two sets, from 65 to 699 s: those of processes, and from 436 s those of machines and links.
They include the loss of power on all replicas for 16 s, and 1,500-byte packets from 175 to 320 s. The seed was again 1713,
but the scripts had to be written anew, so the order and the targets differ. The load generator has changed too: since 166c59d its extra reads give way to receipts.

| | Five | Changing |
|---|---|---|
| Transactions replayed | 3,822,067 | 3,794,892 |
| The client's calls | 681,380 | 618,790 |
| **`PAYMENTS_GO_ON`**: violations; the longest gap | **6**; 7.9 s | **8**; 10.6 s |
| **`GATEWAY_SERVES`**: violations; the longest hold | **8**; 14.1 s | **10**; 18.1 s |
| **`JOB_GOES_ON`** | **1** | **1** |
| **`REPLY_ID`** | **38** | **50** |
| **`HONEST_NOT_REFUSED`** | 0 | **16** |
| Every other check | 0 | 0 |
| Slowest restart of a replica | 9.5 s | 9.5 s |
| Oldest read; the chain clock strayed by | 2.0 s; 0.15 s | 2.3 s; 0.31 s |
| **`tally bench`'s `unresolved_payments`**. Its other counts were 0 | **6,137** | **9,391** |
| Its taps that went unpaid, of 2.1 million | 6,936 | 16,949 |
| Those that had heard `accepted` and never committed. Wallets give up after 20 s | 5,619 | 8,003 |

No process ended by itself, but for the replicas on a full disk. The run showed no lost or reverted commit, double spend, wrong root, late or forged commit,
false "never", commit past a control, failed old receipt, or attestation by a removed key.

## Findings on d92b42f

None of these was fixed when the check ended.

| | What happened |
|---|---|
| 1 | **The pool recovers too slowly when all provers return at once.** All 14 gaps, 15 of the 18 holds and both late jobs fell in the 18 s after that pause. The two jobs did commit, 5 to 7 s after `accepted`. About 1,800 and 10,300 taps went unpaid. See below |
| 2 | After every gateway was killed, two restarted ones of the changing network held a wallet for 5.9 and 6.7 s. Phones that moved on were paid in time. Not traced |
| 3 | During the upgrade, a new gateway refused `GetNotePositions` as `MALFORMED`, "the call is of an unknown kind". All 16 came before the last replica was upgraded, so it very likely passes on an old replica's refusal. `MALFORMED` promises that the same request will always be refused, so it should be `UNAVAILABLE` |
| 4 | 88 datagrams named a call that their socket's port had never made, most of them during finding 1. Our set-up is the likely cause: the benchmark's phones drew ports from the same range, so a late reply to one could reach the client. The record cannot prove that |
| 5 | Payments committed and got their receipts over 5 s later. The 20 that the audit printed were tapped during or just after the provers' pause. The rest were not traced. The generator was itself up to 1.2 s late then, and up to 5.8 s after the loss of power |

The last of the 18 holds, of 5.1 s, is the client's own. It stood still for about 4 s, while the network committed as usual.

### The provers' return

The provers took about 10 s to rejoin, and the pool's machines were 92 to 99% busy. For the first 9 s the pool mostly proved less than was still being offered.
Gateways left dispatchers as "slow or behind the chain", and queues of thousands of jobs moved from one to another.

The pause came as the 1,500-byte packets began, and the last round, which passed this fault, did not record its pool's cores. So we tried the pause alone, at the same load,
on one machine of 16 cores with ordinary packets. Each program ran once:

| Program | Longest gap | Longest hold | Violations of those two checks |
|---|---|---|---|
| d92b42f | 4.3 s | 6.2 s | 2 |
| 4b57b4c, before this round's changes | 5.8 s | 5.0 s | 2 |

So small machines make it worse, but it happens without them, and it is older than this round. On d92b42f, gateways left each of the three dispatchers within 3 s, and
one dispatcher twice had no prover for a few seconds. Our guess is that 990 provers dialling at once make a dispatcher look slow, and moving its queue then slows the next.

### The loss of power on all replicas

Every phone had a receipt within 1.3 s of a majority answering again, where one waited 5.3 s in the last round. But the replicas took 4 to 7 s to answer once
they were started, which no promise bounds. So the stall in all was 21 to 22 s, against 18 to 20 s before, and 5,100 and 5,900 taps went unpaid.

## Found while rehearsing, on 4b57b4c

| What happened | Outcome |
|---|---|
| A replica with a whole log, but a ledger far behind, won an election and kept the lead while it replayed. On a very busy machine no block came for 17.9 s | Fixed in 4fc2959 |
| That leader counted those 17.9 s as 0.5 s on the chain clock. A later leader put 22 s back in one block, which would end payments early | Fixed in c285e5c |
| A frozen wallet that had heard `accepted` was told the rule only at its give-up time | Changed in 85d35ce. We did not try it again |

Neither of the first two showed in the final run, but it may not have met their case: its leaders were hit when the others had had time to catch up.

## Our own mistakes

- The client shared its machine's ports with the benchmark, which spoils `REPLY_ID` for datagrams. The two need separate ranges or machines.
- The pool's 2 cores were a guess.
- In a rehearsal, the copy for an old disk was not synced. After a later loss of power that replica had a damaged checkpoint and blamed its store. The final run synced it, and ended with no alarm.
- The records were too large to keep, so each was judged on its own machine. Only a line for each call was kept.

## What the run does not show

- **Speed, or the full peak.** The load was 30% of it, the proofs were timers, and `tally bench` calls both runs invalid as a measure of speed.
- **How often any of this happens.** Most faults came once, on one seed.
- **Overload**, so neither shedding nor the pacing of claims.
- **Many accepted jobs at a lost gateway.** The client had 10 on one network, and none on the other.
- **Partitions and power loss with 1,500-byte packets**, faults during the upgrade, or long faults.
- **A store on S3, or one that is slow or down.** Nor a restore, a moved replica, a new issuer, pool key or TLS authority, or a change of gateways.
- **Controls on the upgraded network**, or wallets of 447d41e.
- **Bad links on the phones' side**, and slow or full disks on roles that keep no data.
