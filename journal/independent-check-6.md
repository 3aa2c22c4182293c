# The independent check on one machine

**None of the eight runs has passed whole.** No run found money lost or spent twice.
In [the last](#runs-7-and-8-on-2f7c8e72-and-cd516aff), on the final program and at a third of the load, the independent client found no violation. The benchmark's audit failed on outcomes that came up to 12 s late after an outage.
Three earlier runs broke the limits on time on a machine that was starved by other work, and [another](#runs-4-and-5-on-f36c083a) led to changes in the product and the harness.
A separate run aimed at `JOB_GOES_ON` found a bug in the product.

Models that did not write the product made the first five runs, and the one that led the fixes made the last three. None changed a check, limit or seed. The first also read the gateway's code for rivals, to trace `JOB_GOES_ON`.

## Two findings of [the last round](independent-check-5.md)

**`REPLY_ID` was the set-up's mistake, and the check is right.** A network of 447d41e was upgraded to 71001ba, which differs from 703f23e in nothing that names a reply, while a client sent datagrams without pause.

| Said "this gateway is stopping" by datagram | With id 0 | With the call's id |
|---|---|---|
| 447d41e | 97 | 0 |
| 71001ba, stopped three times | 0 | 271 |

With the true times that record has no violation. With the end of the old program written 20 ms early, as another machine's clock could, it has two, and both are that refusal. On one machine there is one clock.

**`JOB_GOES_ON` was not the checker's mistake, by today's docs.** The client ran only its scenario that walks away, in 100 households, and the provers were paused three times for 10 s.

| Program | Accepted jobs | Flagged | The winner was at the same gateway | At another |
|---|---|---|---|---|
| 71001ba | 1,677 | 19 | 9 | 10 |
| aabca79f | 1,876 | 2 | 0 | 2 |
| aabca79f, with timer proofs and so a backlog | 2,038 | 0 | | |

The last round guessed the events rightly. Each flagged job was a rebuilt attempt, which heard `accepted` and then lost its nonce to the first attempt, and each payment committed within 5 s.
But the winner had been sent seconds *earlier*, and [gateway.md](../docs/gateway.md) now says that only a later rival can beat an accepted job. Had it been another payment, a phone that left would not have been paid.
So the mend that was proposed, to ask only whether the payment committed, would have hidden a bug, and the check stays as it is.

The likely cause on aabca79f, from reading: a gateway names its own rival to a peer only once a prover has checked that rival, and during the pause none had.

The check could still flag a rebuilt attempt that rightly loses to a later one. No run showed that.

## What differs from separate machines

[The README](../tests/independent/README.md#the-whole-check-on-one-machine) has the command. The kinds of fault, their lengths, the seeds and the times are the last round's.
Its scripts were not kept, so **the same seed gives another order and other targets.** The upgrade is from 71001ba, which is excused nothing, and that network now has controls too.

- The kernel had no netem, so a small program carries all packets between TUN devices, and delays, limits or drops them. It took about 0.6 of a core for each network.
- Each replica has an ext4 image, which a loss of power shuts down with no flush. The images were in memory, so syncs were fast.
- A step waits until every replica is ready. No node has cores of its own.

## Runs 1 to 3

Both networks ran side by side on 16 cores of 32. **Builds and other tests used the same cores**, and the load average was mostly 150 to 260.

| | 1, aabca79f: five | Changing | 2, aabca79f: five | Changing |
|---|---|---|---|---|
| `tally bench` | Did not start | Did not start | `--scale 0.15` | The same |
| Transactions replayed | 96,351 | 98,203 | 1,482,710 | 1,542,039 |
| The client's calls | 590,390 | 601,169 | 289,728 | 271,334 |
| `PAYMENTS_GO_ON`; the longest gap, s | 0; 4.3 | 0; 2.6 | **44**; 17.1 | **70**; 16.1 |
| `GATEWAY_SERVES`; the longest hold, s | 0; 4.9 | 0; 3.0 | **34**; 17.9 | **60**; 14.2 |
| `SUBSCRIPTION` | 0 | 0 | **12** | **46** |
| Every other check | 0 | 0 | 0 | 0 |
| Slowest restart of a replica, s | 6.8 | 7.4 | 27.6 | 22.1 |
| `unresolved_payments`. The audit's other counts were 0 | | | **294,540** | **226,347** |
| Taps unpaid, of 1.1 million | | | 23% | 20% |
| Those that had heard "accepted" | | | 8,782 | 77 |
| Seconds of 740 in which the generator was over 100 ms late | | | 696 | 685 |

The first run was a rehearsal in which `tally bench` refused its number of wallets, and the machine fell quiet during it.
In the second, the upgrade took until 93 s, so the first two steps on that network came late. Its unpaid taps were not traced.

A third run, on 9d405d05, again had only the client's load: the benchmark was not ready in the 17 s that it was given, and now gets 60.
The load average reached 630, and the client made half as many calls as in the first run. It gave no wrong answer. Its violations of timing were not traced, and they stand:

| 3, 9d405d05 | Transactions | Calls | `PAYMENTS_GO_ON`; longest gap, s | `GATEWAY_SERVES`; longest hold, s | `SUBSCRIPTION` | Every other check |
|---|---|---|---|---|---|---|
| Five | 46,939 | 285,218 | **11**; 8.0 | **13**; 7.4 | **4** | 0 |
| Changing | 43,549 | 260,689 | **15**; 9.6 | **15**; 7.4 | **2** | 0 |

**The second run's violations of timing are very likely the machine's.** During each, the load generator's own timers were at least 1.9 s late. The two networks had different faults,
and their violations came at the same times: mostly 20 to 40, 250 to 320, and 570 to 650 s. A slowness of the product could hide among them, and they stand.

## Runs 4 and 5, on f36c083a

**Neither passes.** Run 4 filled its 13 cores, 90 to 98%, while builds kept the other 19 busy. So run 5 repeated it with a third of the load, on 12 cores that were 80 to 93% busy. That is a lighter test, and clears nothing in run 4.
No process crashed, and no alarm was left.

| | 4, `--scale 0.15`: five | Changing | 5, `--scale 0.05`: five | Changing |
|---|---|---|---|---|
| Transactions replayed | 1,823,470 | 1,802,136 | 732,905 | 730,038 |
| The client's calls | 320,024 | 313,109 | 488,307 | 472,049 |
| `PAYMENTS_GO_ON`; the longest gap, s | **1**; 5.26 | 0; 4.99 | 0; 2.47 | 0; 2.49 |
| `GATEWAY_SERVES`; the longest hold, s | **1**; 4.64 | **2**; 5.33 | 0; 2.07 | 0; 1.98 |
| `ONE_HISTORY` | 0 | 0 | **270** | 0 |
| Every other check | 0 | 0 | 0 | 0 |
| `backward_or_forked_reads` | 0 | 0 | 0 | **1** |
| `unresolved_payments`. The audit's other counts were 0 | **99,318** | **93,399** | 0 | **64** |
| Taps unpaid | 6.7% | 8.2% | 8 | 893 of 361,749 |
| Those that had heard "accepted" | 3,592 | 156 | 1 | 881 |
| Longest stall of blocks, s | 22.4 | 19.0 | 17.9 | 21.7 |
| Seconds of 740 in which the generator was over 100 ms late | 702 | 701 | 142 | 151 |

**Run 4's violations stand.** Both networks fell to 800 to 2,300 commits a second, of 2,800 offered, from 200 to 380 s and under different faults, as the rest of the machine filled up. They recovered by themselves.
The gap, the hold and 85 to 87% of the late outcomes fell in or near that time, and one gateway in each network kept a wallet away for 33.7 and 22.6 s as "much slower than another". Want of CPU is likely, but a slowness of the product could hide in it.
Of the accepted and unpaid taps, 3,337 and 66 were made in the outage, and 255 and 89 could not be placed.

In run 5:

- **`ONE_HISTORY` was the client's mistake.** One probe of gateway-0 outlived its cancellation by 31 s, and recorded heights 6049 to 6294 after the copy of the chain had ended at 6048. The tester found that all 270 headers verify, and that all 218 neighbouring pairs link.
  Python 3.11's `wait_for` drops a cancellation that comes with its result, which we repeated on the client's own session.
- **The receipt was of the first block proved under a new charter**, during `replicas remove`, and was not backward. The generator could check a cold phone's header before it had the charter that the phone had fetched.
  But **the product had a bug with the same sign**: [a gateway passed on a header that needs a newer charter than it named](bugs/peak-4-reply-names-too-old-a-charter.md). The log is cut before the attestations and lacks the serial, so we cannot say which it was. Both are mended.
- **63 late outcomes were the product's**: after an outage, [a wallet that had given up slept about as long again](bugs/peak-3-wallet-sleeps-after-an-outage.md). The other was 0.8 s late, while the generator was up to 1.0 s late.
- **Every unpaid tap was made around the start of the outage** of all replicas, which stopped blocks for 17.9 and 21.7 s. A payment has 20 s.

[The two changes to the harness](changed-tests-3.md#the-harness-of-the-independent-check) were each read by two models that wrote neither. Both found the checks as strict as before.

## Run 6, on 72cfdfea

**It fails on `unresolved_payments` alone.** Both networks ran at `--scale 0.1`, about 1,970 transactions/s each, on 20 cores that were 70% busy in one sample. Other tests used the other 12.
No process crashed, and no alarm was left.

| | Five | Changing |
|---|---|---|
| Transactions replayed | 1,404,357 | 1,408,079 |
| The client's calls | 706,314 | 710,817 |
| The client's violations, of any check | 0 | 0 |
| The longest gap in payments; the longest hold, s | 1.82; 1.75 | 1.69; 1.55 |
| `unresolved_payments`. The audit's other counts were 0 | **3,032** | **10,079** |
| The latest of those, s past its limit | 1.5 | 1.4 |
| Seconds of 740 in which the generator was over 100 ms late; its worst, s | 59; 5.8 | 57; 6.6 |
| Taps unpaid, of 724,000 | 65 | 199 |
| Those that had heard "accepted" | 44 | 167 |
| Longest stall of blocks, s | 19.1 | 19.0 |

- **Every late outcome was a commit.** All but 30 fell just after the outage of the replicas, when the generator was at its latest. Those 30 followed the kill of every gateway, and were up to 1.2 s late while the generator was up to 0.9 s late.
  The generator is the likely cause, but a slowness of the product could hide behind it, so the failure stands.
  [It ran all its phones on one thread](bugs/bench-1-generator-is-late-after-an-outage.md). That is mended.
- **Every unpaid tap was made within 10 s of the outage's start.** A payment has 20 s, so this is what is left of [record-1](bugs/record-1-outcomes-come-late-after-an-outage.md).

## Runs 7 and 8, on 2f7c8e72 and cd516aff

**Both fail on `unresolved_payments` alone, and three of the four networks did worse than in run 6.** Both ran at `--scale 0.1` on 24 hardware threads, while builds and other tests used the other 8 for much of the time.
In run 8 the 24 were 65 to 85% busy, and up to 97% in the seconds after each outage. One sample of run 7 showed about 94%. No process crashed, and no alarm was left.

| | 7: five | Changing | 8: five | Changing |
|---|---|---|---|---|
| Transactions replayed | 1,356,289 | 1,352,375 | 1,381,896 | 1,391,465 |
| The client's calls | 417,657 | 424,006 | 595,421 | 605,474 |
| The client's violations, of any check | 0 | 0 | 0 | 0 |
| The longest gap in payments; the longest hold, s | 3.02; 2.83 | 2.82; 3.05 | 3.16; 2.88 | 1.71; 1.54 |
| `unresolved_payments`. The audit's other counts were 0 | **13,184** | **17,690** | **15,837** | **28** |
| The latest of those, s past its limit | 11.5 | 14.8 | 12.1 | 0.9 |
| Seconds of 740 in which the generator was over 100 ms late; its worst, s | 41; 0.6 | 38; 1.2 | 26; 0.9 | 10; 0.4 |
| Taps unpaid, of 724,000 | 1,050 | 2,582 | 2,703 | 36 |
| Those that had heard "accepted" | 1,010 | 2,522 | 2,663 | 9 |
| Longest stall of blocks, s | 21.4 | 21.8 | 21.7 | 18.6 |

- **All but five of the late outcomes fell due just after the outage of the replicas**, and each was learnt in the end. Every unpaid tap was made during that outage or in the second before it. In the three bad cases blocks stopped for longer than the 20 s that a payment has, which is [record-1](bugs/record-1-outcomes-come-late-after-an-outage.md).
- **The generator no longer explains the lateness.** It was at most 1.2 s late. For several seconds after the outage, commits fell far below the load and the servers' status pages often went unanswered.
- **The cause was not traced.** The generator's new threads now deliver the rush at once, and take more of the same cores, so the servers may simply have been starved. A fault of the product, old or from the fixes since 72cfdfea, is not ruled out.
  The same load on one network of an idle machine [audited clean](bugs/bench-1-generator-is-late-after-an-outage.md#measured) after such an outage, but on older code and without this check's links and client.

## What the runs do not show

- **The last round's load**, of 5,400 transactions/s on each network, or the limits on time under any load but the client's on a quiet machine.
- **The peak.** `--networks peak` has not been run, so the last round's finding 1 was not tried again.
- **An upgrade from 447d41e** by this command, and all that the last round left out.
