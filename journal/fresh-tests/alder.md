# alder: the core, on 9177c209

A model that had written none of the code tested the core.

## Finds

| Find | Rank | 0.5.0 | What happens |
|---|---|---|---|
| alder-1 | 1 | It lacks the option | After `resume --give-up-old-blocks`, an emptied replica never fetches a block from before the hole. Once each disk has been replaced, those blocks are gone, a restore fails and new payments go unseen. Shown twice in full, and the control passes |
| alder-2 | 2 | Has it | One hung disk, a mirror's or that of the zone's replica, fills a gateway's read window. No wallet can list or claim there, and it says `serving`. Shown twice with a mirror and once with a replica, and the control passes. It needs some thousands of reads a second, and the hang is made through LD_PRELOAD |

## What ran and held

No run lost a receipt, gave a false `never`, spent a note twice, or made a node panic or compute another header. Every audit passed, but m1 and m2 ended before theirs. All ran on three shared cores. The scripts are in its own folder: `load2/`, `storm.py`, `members.py` and `early.py`.

| Run | What | Size |
|---|---|---|
| r1 | Four mirrors; old and empty disks and power loss, two faults at once | 59 faults, 46,000 calls |
| r2 | **Packed trees**: 7 million accounts; kills, power loss, old and empty disks | 30 faults, 313,000 transactions |
| r3, r6 | Default wallets, holds, mandates, a policy, `serve`, freezes and forgeries. r6 has the known bugs' faults: dropped large packets, late feeds, a silent store, paused mirrors, damage, power loss everywhere | 51 faults, 71,000 calls |
| r4 | Four dispatchers in cells with a short pool. All 1,460 payments that were left after `accepted` committed | 26 faults |
| r5 | Five replicas, with up to two old or empty disks, and many changes of leader | 70 faults |
| s1, s2 | **Mirrors that delete old blocks, and archives that drop to the store**, with settings drawn anew at each start. s2 damages 57 files | 137 faults, 20,000 answers held against a model |
| m1, m2 | Replicas added, removed, moved and rekeyed, and mirrors revoked and issued, each followed by an old or empty disk | About 20 changes |
| e1 | **Early checkpoints**: 14 kills as one was being written or had just been, then an empty disk | 549,000 transactions |

Flags that I do not count as finds:
- r2: eleven waits of 5 to 15 s, on nodes that had just restarted and were loading 7 million accounts.
- r3: a bug in my forger stopped 31 of its 40 wallets early. r4 to r6 have the fix.
- r6: `tally status` failed on the alarms for damage that I had made.
- m1 ended on my own wrong option. m2 ended when I deleted a rekeyed replica's `charter.json`, and it would not start.
- r5 and s1: leads 1 and 2.

## The checker

It is beacon's, with forgeries, supply, repeated nullifiers, file damage and redrawn settings added. About 1,400 forged calls of 11 kinds were sent, and none was accepted or committed.

`load2/doctor.py` made 12 changes to r5's record, and each was reported (doctor.txt): a receipt turned to `never`, a `never` turned to `accepted`, a flipped bit in a receipt, a hidden note, a listener that skips, a read below `min_height`, an understated age, a lost accepted payment, a forgery in the chain, a batch that commits twice, a wrong balance, and a paid key that fails. The checks of supply, freezes and `business.py` were not doctored.

- **Checked:** B2 to B8, B10, B11, L1 to L9 (not L9's timer proofs), L11, L20, L22, R1 to R10, R12, G1 to G3, G5 to G8, G14, G18, G21, G22, Q10, D2, D3, O6 (the replay), W1, W3, W4, W6, W15, M23 (`Failed` and `Unknown`).
- **In part, or only by their effect:** B1, B9, L10, L12, L13, L18, L21, R13 to R17, G4, G9 to G11, G23, G24, G26, Q7, Q17, Q18, S2, S3, O10, O12, O18, O23, O27, D4, D5, D8, W14, W20, M3, M7 to M9, M13, MX6, HM1, HM3, HM5, HM7, HM11, PO1, PO3, PO9.
- **Not covered:** B12 to B14; L14 to L17, L19, L23; R11 (but for alder-2), R18, R19; G12, G13, G15 to G17, G19, G20, G25, G27, G28; the rest of Q, S, O and D, so fairness, the scaler, backups, resumes and upgrades; the rest of W, M, MX, HM and PO; all of WX, WK, SH and TI. Of the known bugs' faults I made no overload, rollback of a majority, full disk or mix of releases.

## Leads

1. **Two leaps a second apart** (r5 at 162 s, jolt's lead 7 again). Every machine had lost power, and a majority lost it again around the first leap, while the leader stuttered. Two machines stayed up in between. Seen once.
2. **A mirror's mailbox index can keep a hole** (R16). In s1 a mirror with a small `mirror_block_bytes` that had been restarted, emptied or rolled back lacked blocks 1 to 276 for good. Backfill stops at `oldest_kept`, whether or not those were indexed. My short script, lead-mirror-index.py, showed it on 0.5.0 but not on this code. Those reads go to a replica.
3. **A wrong reason from the wallet.** In alder-1, `balance` ends with "no connection to a gateway can be made, as behind a firewall that drops TCP", although the gateway had answered "block 1 is not here yet". Seen twice.
4. **alder-2 in other lines.** Outcomes and history pages have the same window with no limit of time. Read only.
5. **A gateway should fail to start** if `data/accepted` holds an unreadable file or a folder (`Journal::read`). Read only.
6. **A stalled checkpoint transfer** makes each file that is pruned meanwhile take a descriptor, and a failure there stops the replica (`LazyFile::hold_open`). It needs thousands of changed files. Read only.
7. **Once one replica says that a read needs its store,** the gateway may keep asking that one while the store is silent, though another replica has the block on disk. Read only.
