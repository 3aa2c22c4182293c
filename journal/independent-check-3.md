# The independent check of charters, controls and zones

[The last round](independent-check-2.md) checked release 447d41e. Since then a second gateway holds each accepted job, the object
store is on by default, replicas and keys change on a running network, and there are controls. A model again read only the design,
the docs, the `.proto` files and `--help`. [PROMISES.md](../tests/independent/PROMISES.md) lists what is checked and what is not.
`protocol.md` was enough: the charter's and the controls' bytes matched at the first try.

## Choices

- **Every header is judged by the run's last charter.** So each receipt and block proof also shows that no later change spoilt it.
- **A removed key is checked twice:** it attests no later block, and no set that holds it still counts.
- **The client is the operator too.** It freezes an account, caps the supply and requires permits, is stopped, and lifts each control again.
  One household orders them all, so their serials rise.
- **The object store has no check of its own.** The replicas keep little on their disks, so every read of an old block tests it.
- **Each zone has two gateways.** With one, a standby is always in another zone, and finding 2 could not have shown.
- **Doctored records are judged side by side.** That took the short run from 323 s to about 160 s, on a busy machine of 32 cores.

## Runs on separate machines

Three networks ran side by side, in three zones 10 ms apart. Each replica had a virtual machine of 2 cores. Each zone had one of 3 cores
for two gateways, and one for a dispatcher and 330 provers of 4 timer slots. The load was `real-phones.toml` at `--scale 0.3` with
600,000 wallets, about 5,400 transactions/s, and `tally bench` was told of the faults.

| Network | Replicas |
|---|---|
| Changing | 3. Two were added, one got a new key, and two were removed, all during faults. They kept 128 MiB of blocks on their disks, and the rest in their stores |
| Five | 5 |
| Upgraded | 3, with no zones named and no store. It began on 447d41e, and its 15 nodes were restarted in a random order within 45 s |

Targets, order and lengths were drawn from a seed. Most faults lasted 6 to 11 s, and one on a gateway, dispatcher or prover often overlapped one on the replicas.

| Set | Faults |
|---|---|
| Processes | The leader killed, and paused. A minority paused. A full, an old and an empty disk. Most replicas' clocks an hour out. A whole zone killed. A gateway's machine, a dispatcher and a machine of provers each killed, paused and an hour out. Every gateway killed, and every prover paused. For 145 s, each machine's interface took only 1,500-byte packets |
| Machines and links | Power loss on one replica, on all at once, on a gateway's machine and on a pool's. A slow disk. Slow links (100 or 300 ms, 50 or 10 Mbit/s) and lossy ones (5 to 20%) on each role. Partitions: a zone; a replica one way; a link between two replicas; a replica from the gateways; gateways one way; a pool's machine from the gateways |

| Round | Program | Faults, seed | Network | Transactions | The client's calls | Longest gap in receipts | **Violations** | `tally bench`'s audit |
|---|---|---|---|---|---|---|---|---|
| 1, 500 s | 413d0db | Both sets, 1711 | Changing | | | | **Stopped for good: finding 1** | Not run |
| | | | Five | 2,155,239 | 348,529 | 4.2 s | **1: finding 2** | 40,555 unresolved |
| | | | Upgraded | 1,400,985 | 332,343 | 2.9 s | 0 | 3,109 unresolved |
| 2, 270 s | 413d0db | Processes, 1712 | Changing | 1,371,219 | 199,314 | 2.6 s | **2: finding 3** | 6,000 disagreements |
| | | | Five | 1,366,871 | 179,238 | 2.4 s | **5: finding 3** | Clean |
| | | | Upgraded | 1,366,616 | 178,499 | 3.6 s | 0 | Clean |
| 3, 500 s | **8f7689a** | Processes, 1713 | Changing | 2,642,960 | 409,316 | 3.7 s | **0** | Clean |
| | | | Five | 2,621,106 | 357,445 | 3.4 s | **0** | 6 unresolved |
| | | | Upgraded | 2,615,898 | 338,786 | 3.5 s | **0** | Clean |
| 4, 290 s | **8f7689a** | Machines and links, 1713 | Changing | 1,103,847 | 221,441 | 5.3 s | **1: finding 8** | 12,473 unresolved |
| | | | Five | 1,104,389 | 183,196 | 2.6 s | **0** | 4,537 unresolved |
| | | | Upgraded | 1,106,759 | 193,802 | 2.6 s | **0** | 242 unresolved |

A gap counts only while enough nodes were well, and may be 5 s. The audit's other counts were 0. On 8f7689a no process ended by itself,
but for replicas on a full disk.

## Findings

| | What happened | Outcome |
|---|---|---|
| 1 | Two replicas were added, and started two minutes late. Meanwhile one of the first three lost its disk. The three empty ones took themselves for a lost majority and asked for `backup resume`, though two voters were whole and committing. The next restart stopped the chain for good | Fixed in 1825b8f. The short run now has this case, and failed on it before the fix |
| 2 | A zone was cut off. A second later one of its gateways said `accepted`, and the job committed only after the heal. Its standby was very likely the zone's other gateway, so it would have died with the zone | Fixed in 0adb009: the copy must be in another zone |
| 3 | After a control was lifted, a gateway refused the account's new intents as `OVER_CEILING` or `FROZEN`, though the ledger had never seen them. Every short run showed it too | Fixed in 42e7b7a |
| 4 | `tally bench` counted 6,000 disagreements where two replicas had been removed, and refused a fault that named one of them | Its own faults. 8f7689a has neither |
| 5 | `tally bench` found payments that committed and got their receipts over 5 s later. Round 3's six were tapped about when every gateway was down, and were late by up to 0.9 s. Round 4 also had failures that were learnt late. Of the six of that round that we read, five were tapped as all replicas lost power, and one as a zone was cut off. The rest were not traced, nor those of round 1, whose one machine could not carry the load | Not fixed |
| 6 | A restarted replica of five took up to 17 s to answer, in rounds 2 and 3 | Not traced. No promise bounds it |
| 7 | A byte that is flipped in a replica's own file raises an alarm that blames the object store | Seen on 413d0db, on one machine. Not tried again |
| 8 | After all replicas had lost power for 16 s, one phone of six waited 5.3 s for a receipt once a majority answered again. The other five waited at most 4.3 s. The stall in all was 18 to 20 s on each network, about the wallets' patience, and up to 0.6% of the round's taps went unpaid | **Not fixed, and not run again.** It breaks the 5 s. The gateways' machines were up to 97% busy just afterwards, so the backlog may be the cause |

[After an outage](after-an-outage.md) has what was later done about findings 5 to 8.

No run showed a lost or reverted commit, a double spend, a wrong root, a late or forged commit, a false "never", a commit past a control,
an old receipt that failed, or a removed key's attestation.

## Our own mistakes

- **Finding 1 was luck.** The newcomers were late because we gave them a bad `node.toml`. The client of that run never finished, so its record was not judged.
- Rounds 3 and 4 were meant to be one. The second set of faults was not started in time, so it got a round of its own.
- The benchmark missed its start in rounds 1 and 4, so it joined one to four minutes in, and those upgrades had only the client's load. In round 3 the client joined 32 s in, during the upgrade.

## What the runs do not show

- **Speed, or the full peak.** The load was 30% of it, the proofs were timers, and `tally bench` calls every run invalid as a measure of speed.
- **Many accepted jobs at a lost gateway.** The client had only a few in each run. In round 3 the benchmark's wallets heard `accepted` 263,265 times, and all those committed, but they stayed online.
- **Partitions and power loss with 1,500-byte packets**, faults during the upgrade, or long faults.
- **A store on S3, or one that is slow or down.** Nor a restore, a moved replica, a new issuer or TLS authority, or a change of gateways. The pool's key was replaced only in the short run.
- **Controls on the upgraded network**, or wallets of 447d41e: the load came from the new program.
- **Bad links on the phones' side**, and slow or full disks on roles that keep no data.
