# Simulating the real machines

**Problem.** The simulation had its own gateway, its own pool links and its own leader. The worst faults of version 1, a
leader with a slow disk, a gateway cut from the leader and the [batch collapse](batch-collapse.md), were all in the code that it
replaced. It also had no slow faults, and demanded progress only after every fault had ended.

## Choices

| Choice | Other option | Why |
|---|---|---|
| A message is the closure that runs where it arrives | An enum of messages, as before | The machines already have their own types. The price is a trace with less detail |
| Links keep their order, or break | Losing single messages, as before | The machines assume streams. Only phones' calls are repeated or stray |
| Raft stays a model, but its entries cross links and wait for disks | The real Raft, which needs its own async runtime | A slow disk or link must delay a commit for the health rules to matter |
| A machine limps alone, before the storm and after it | Timing payments in the storm | With several faults at once no bound holds. The second limp meets whatever the nodes remember |
| The rogue gateway puts its entries straight before a close | Sending them at a guessed time | It hits deadline + 1 ms and reference + 61 exactly, in most seeds |

The copies of the gateway, of the pool's links and of the replica's closing went. Yet the crate grew from 2,745 lines to 3,720:
carrying three kinds of stream for the real machines takes more than the copies did, and the limps, the rogue, the
[overload](late-proofs.md) and a wallet store that sees only `Save`s are new. We did not meet the aim of making it smaller.

## What it found

| Fault | Seen as | Fix |
|---|---|---|
| A gateway whose route was an unusable follower opened the stream anew every 200 ms. With a longer round trip no grant ever came, and no stall was counted | 1 seed of 300 | It keeps a stream that it would only open again |
| A dispatcher whose provers had all frozen kept their jobs for 3.5 s, beside idle slots at the other | 16 first limps of 1,200 | A job past its lease can be recalled |
| A device can lose the nonce many times in a row to its account's other device, if that one is claiming note after note. It needs three round trips or its own slow proof for each try, and the other builds a chain | A payment took over 3 s in 1 seed of 600. With the early verdict below planted, a phone that proves in 4 s was still at it 90 s after the storm in seed 24 | **None.** It costs only time. The limps do not time such a device |

Four failures were the simulation's own. It counted a copy that follows a rejection, a new proof or a dropped parent as needless; it did not
give a rolled-back wallet its old orders again; it timed a wallet that had yet to learn of its twin's rotation; and it compared balances before
a device had seen its twin's last claim.

## Planted breaks

Each was a temporary edit of 7690430, run alone. The seeds are those of 0 to 11, the test suite's, unless more are named.

| Break | Seeds that fail | As |
|---|---|---|
| A leader with a slow disk never hands over | 0, 2, 3, 7, 9 | No receipt while one limps (four), and notes left unclaimed |
| A gateway sends batches only to the leader, and keeps its wallets | 0, 1, 3, 9 | No receipt while one limps |
| Only the first of those | 3, 9 | The same |
| Only the second | **None** | Going through a follower hides it |
| Each resend of a transaction is ordered again, as in the batch collapse | 0, 3, 9 | Ordered as often as it is sent |
| The stream is opened anew, as above | 235 and 283, of the first limps of 0 to 299 | No receipt while one limps |
| The ledger allows reference + 61 | 0, 1, 4, 5, 7 to 11 | P5 |
| The ledger allows deadline + 1 ms | All but 3 and 6 | P5 |
| A replica that was fresh once stays so; or a gateway trusts its tip | 5, for each | A stale read |
| A new leader forgets the promised intervals | 0, 1, 5, 7 | A block sooner than promised |
| A leader dates blocks by its own clock | 1, 11 | A misdated block |
| A wallet says "never" as soon as an order is stopped | 0, 2, 3, 6, 9, 10 | Failed, and committed |
| It forgets that a child outlives another's commit | 0, 2, 6, 9 | The same |
| It does not save what has left the device | 39, 42 and 49, of 0 to 71 | The same |
| It says "never" 250 ms before the deadline | 49, of 0 to 71 | The same |
| It does not end the orders in another device's records | All | Paid twice |
| Its deadlines are 5 s late | All | Could commit after its give-up time |
| It asks with no least height | All | P3 |
| It does not save the notes that it finds | 1, 3, 5, 7, 9 | Notes left unclaimed |
| It does not save a rotation's keys | 23, of 0 to 71 | A panic after its restart |
| A cancel does not race for the nonce | **None** of 0 to 71 | Somebody always commits the original in the end, which is a true answer |

The batch collapse is caught by its cause, the copies, and not by its effect: eight phones cannot load a log. That check first caught
nothing in 12 seeds, since few calls were repeated while a commit was slow. A repeated call now arrives five more times, over 4 s.

## The long runs

600 seeds of 58c5f1d committed 149,422 transactions through 12,540 crashes, 7,535 slow disks, 2,746 deposed leaders and 12,737 kept
witnesses. One failed, for the race between twins above. Then 900 seeds of 7690430 committed 219,722 transactions, and none failed.

A seed takes about 2 s of CPU in a debug build. The test suite took 27 s on a loaded machine.

## After the faster failover

Seeds 0 to 319 of bf78824 failed four times, in three ways. With the two fixes below, only 281 of them still fails.

| Seeds | Fault | Fix |
|---|---|---|
| 57, 160, and earlier 8 of a1bb6d7 | When all of a gateway's links turned slow, each replica in turn looked the worst. The gateway left a working stream for another, and each move cost it a round trip of 600 ms without credit. Taps took over 3 s | It moves only if the new round trip is short, or under half the old one |
| 143 | A phone that proves in 1 s gave its attempt four times the wait that the pool had quoted. The reclaim window counts from that deadline, so 15 s became 109 s | A phone that the pool turns away goes by its own proving time, if that is shorter |
| 281 | Two phones of one account always prove for themselves, in about 4 s and 5.5 s, and both have a backlog. The quicker wins most nonces. The account commits every 4 to 6 s, but one order is open 90 s after the storm | **None.** It is the race between twins above, and the seed still fails |

Seed 8 had stopped failing when the random draws changed, and we took that for no fix. With its fault forced, 300 ms on a gateway's links,
17 first limps of 200 failed. After the fix none of 1,000 did, and the test suite now forces 24. The simulated phone makes this stricter than life,
because it never copies an overdue payment to a second gateway as the real client does. We left it so, as that would have hidden the fault.

The log's own simulation passed 1,500 seeds with fixed members and 1,500 with changing ones, which acknowledged 745,010 entries through 25,224 rollbacks.

Neither simulation covers [copies](../docs/copies.md), so we read that path. We found no way to acknowledge a wrong or missing copy, and two lesser faults:

- A copy kept its whole message's buffer alive but counted only its own bytes, so a gateway that padded its messages could pass the limit of 512 MiB.
  The stash now copies the bytes. We did not time that.
- Every other stream of entries to a follower of the last release failed, and cost a pause of 100 ms. The leader now falls back within one attempt.
