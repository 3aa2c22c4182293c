# The independent check of mirrors, regions, holds and policies

A model that wrote none of the product's code ran `tests/independent/check one-machine`. It read the source only to trace violations.
The check gained four networks, and six stories that the program's own wallets play. [Its README](../tests/independent/README.md) describes them.

## The last run, on c8f3cffd

**It fails, on limits of time. No answer was wrong.** Six networks shared 32 hardware threads. The machine was meant to be quiet, but the run was started while CI still ran, for want of time.
CI overlapped the first 200 s or so of the load, with a load average of up to 620, and some builds ran later. So no run on a quiet machine has been made. The program lacks cca8dfc6, the lease of a pair's leader.

| Network | Scale; transactions/s | Checked | Verdict |
|---|---|---|---|
| `five` | 0.05; 999 | 408,901 calls | **Failed:** 92 stalls of up to 17 s, 6 listeners told late, and 11,825 late outcomes |
| `changing` | 0.05; 993 | 393,867 calls | **Failed:** 78 stalls of up to 28 s, 8 listeners told late, and 6,142 late outcomes |
| `regions` | 0.02; 390 | 73,656 calls | **Failed:** 2 stalls of up to 7.3 s, and 83 late outcomes |
| `upgrade` | 0.02; 374 | 2,743 commands; all 65,991 taps were paid | **Failed:** 60 late outcomes |
| `wallets` | 0.01 | 3,791 commands and calls, with no violation until then | **Unfinished:** replicas came back so slowly that the faults outlasted the load |
| `eras`, after CI had ended | 0.02; 404 | 53,910 calls, in 29 eras | Passed |

Every late outcome of `five`, `changing` and `upgrade` fell due in the first 197 s, beside CI. None did later, not even after the outages of all replicas. Their stalls were not all dated.
One thing is **not** explained by CI, and is untraced: `regions` failed at seconds 309 to 337, around its two outages of all replicas, with the generator at most 2 s late.

The verdict of `five` also says that two listeners were "held" for 122.7 and 120.7 s past their notes. **We took that for a lost wake-up, and were wrong.** In the record, those calls lasted 5.18 and 5.21 s, where the limit is 5.
Each had a wait of 0.3 s and read a mailbox from a position two minutes old, and the check's message counted from the note's block. One came from a reader that was paging through old notes, while the same mailbox's listener was far ahead.
So they are two more stalls beside CI. A reading of [listeners.rs](../crates/gateway/machine/src/listeners.rs) found no way to lose a wake-up either.

## Runs while the changes landed

Each had four hardware threads, 90 to 100% busy when sampled, of a machine whose load average was 25 to 200. The generator was late in all of them. So they check answers well, and limits in seconds badly.

| Network | Program | Transactions/s | Checked | Verdict |
|---|---|---|---|---|
| `regions` | 27e21e2c | Not measured | Nothing | **Unfinished**, by a bug of the check |
| `wallets` | 27e21e2c | 190 | 4,474 commands | **Failed:** rulebook-1, a bug of one story, and 5 late outcomes |
| `upgrade` | 675d7b9a to 27e21e2c | 560 | 3,866 commands; all 98,708 taps were paid | Passed |
| `regions` | 27e21e2c | 205 | 71,662 calls | **Failed:** 90 late outcomes |
| `five` | bacae49e | 414 | 202,865 calls | **Failed:** 18 stalls of up to 7.6 s, and 166 late outcomes |
| `changing` | 675d7b9a to bacae49e | 417 | 206,540 calls | **Failed:** holds-1, and 13 stalls, of which the longest listed is 10.9 s |
| `eras` | b6a07333 | 196 | 20,590 calls, in 14 eras | **Failed:** 62 late outcomes |
| `upgrade`, beside it | 675d7b9a to b6a07333 | 192 | 1,998 commands; all 32,952 taps were paid | Passed |
| `eras` | 6ea3e05b | 396 | 45,748 calls, in 28 eras, with 85 patch files on its disks when counted | Passed |

No run lost a receipt, spent a note twice, paid a key twice, read backward or crashed, and none ended with an alarm.

Every late outcome came just after an outage of all replicas. In the four runs that had any, the worst was 0.8, 0.7, 2.9 and 6.7 s late, while the generator itself was 3.0, 2.6, 3.9 and 8.5 s late. That points to the machine, and does not prove it.

## Bugs of the product

| Bug | Seen | Cause | Now |
|---|---|---|---|
| rulebook-1 | Just after an outage, `tier add` called a fresh certificate "not in force". That wallet's file held no tiers | Replicas answered `GetGenesis` with the first rulebook, whatever was in force. A gateway that is behind passes that call on. A direct call showed serial 2 at gateways and 1 at replicas | Mended in c0b4f192, with a test. The direct call gives 2 everywhere |
| holds-1 | 264 honest calls were refused as bad witnesses, all before the upgrade had ended | Provers of 0.4.0 cannot read a hold. The real wallet stays `unknown`, and its next payment waits behind it | The manual now says to upgrade first. It is a [known issue](../docs/known-issues.md) |

The first guesses for rulebook-1 were the leap, and a command that had been killed part-way. Sixteen tries of those showed nothing.

## Accepted payments that did not commit

[The last check](independent-check-8.md) left 5,520 of these untraced, and its records are gone. The benchmark now lists them, and the check fails on any whose life met no outage.
All 2,128 of `five`, 1,202 of `changing` and 451 of `eras` met one fault: the 16 s in which every replica has no power. The workload gives up after 20 s, and that outage ends with a leap, as [the guarantees](../docs/guarantees.md#assumptions) allow.
No loss of a gateway, of every gateway, of a zone or of the pool cost one in those runs.

Gateways go on saying `accepted` while no block comes, to payments with 20 s to live. That is within the manual's words, but it makes `accepted` weakest when it is most needed.

## Bugs of the check

| Seen | Cause | Change |
|---|---|---|
| A replica got I/O errors from its folder after a loss of power | By the timing, `ip -n` still held a copy of the dead mount, and the new mount shared it | Unmounting waits for the loop device |
| A shop had 68 more than its story expected | A `pay LINK` that was killed and repeated says `repeat`, as the manual has it, and the story left that sale out | It asks again by key |
| holds-1 failed every run of `changing` | The client made holds on servers of 0.4.0 | It waits for the rolling restart, which ends before the first fault. Another model reviewed this |

## Other runs

| What | Result |
|---|---|
| Two zones of two gateways behind balancers on loopback (bacae49e): before the shared key, with it, with a gateway and a zone dead, and with a new key that wallets lack | 716 commands, and no violation |
| 3,000 payments in bursts of 500, of which 912 had a spoilt signature in the proof or the witness (6ea3e05b, with vector lanes) | Each of those was refused, and every other committed |
| Five stories beside `country.toml` on 97 machines, through the cut of a region (0bca2540) | 5,137 commands, and no violation |
| The same beside 30,000 taps a second on 75 machines (8b52effa), as its operator reported | 2,291 commands, and no violation |
| The same beside 30,000 taps a second on 38 machines (5ee93841) | A shop had 56 too much. That fits the story's bug above, but the record was lost |

## Not checked

- The full peak on one machine, and the Python judge on separate machines.
- Backups, restores, a resume after a loss of blocks, S3, the scaler, view keys, outside signers and the bindings.
- The pool's line in a long overload. These runs queue only after faults.
- Ledgers of over 600,000 accounts.
