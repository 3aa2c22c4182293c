# The independent check of the notary, the register and the leaps

A model that wrote none of the product's code worked from the brief and the manual. [The check before](independent-check-6.md) was of 0.4.0.

It checked five programs as the work landed: two builds of a branch with the register and the drill (which landed as 25f92a74 and 4a170a3f), then e0a9b45b, ba87d86a and **616ae2d6**, the last.
All ran on three or four cores of a machine whose load average was 40 to 470. So this checks answers, and says nothing about speed.

**No recorded answer was wrong, and no commit was lost or doubled.** Scripted cases found [twelve faults](#what-was-found), of which seven are mended in the product.

## The promises

Beside the brief's five, and [those of 0.4.0](../tests/independent/PROMISES.md), the manual promises these.

| Part | Promise | Seen |
|---|---|---|
| Notary | Replicas that were all rolled back serve nobody, and go on with no loss if their later disks return | Held, but for finds 4 and 5 |
| | A majority that was rolled back waits for the replica that has the commit | Held, of three and of five |
| | A notary that is down stops no payment, rolling restart or rebuild, and holds up a majority's restart | Held |
| | After a forced resume, the disks that were given up serve nobody | Held |
| | A resume can be cut off, repeated or run twice at once | Held, but for find 6 |
| Register | Every copy of the folder sees every key, and no name is given twice | Held |
| | A resume from any copy brings back revocations, controls and keys | Held, but for find 1 |
| | While the notary is down, restrictions are taken and witnessed later, and nothing is lifted | Held, but for find 2 |
| | An officer only permits and freezes, until it is revoked | Held |
| Clock | After every machine has restarted, the network comes back by itself, and no reclaim window ends early | Held, also for a payment under way |
| | During an upgrade, it makes no block until the last older server has gone | Held |
| Drill | It holds no real secret and writes nothing to the store. Real wallets refuse its receipts and its `client.json` | Held, also from a backup of 0.4.0 |
| Wallet | An ambiguous payroll is refused, and totals are checked | Held in 60 files, but for find 7 |
| | Every server of a shop judges a payment alike, and a late or edited link settles nothing | Held, but for finds 8 and 9 |
| | Stored cursors stay valid, and another account's new one is refused | Held |
| | An order whose cancel was lost is not paid | Held, also in a file of 0.4.0 |
| | A list is paid whole or not at all | Held in ten races with kills, cancels and a second device |
| | A rotation shuts out old devices, and a lost rotation's address still delivers | Held |
| | A sealed file shows no memo, key or address, and damage is never read as other data | Held, also through kills in its migration |
| | An expired try is `unknown`, and later `failed` | Held |
| Gateway | `accepted` holds through any one fault | Held |
| Upgrade | Servers of 0.4.0 upgrade one at a time, and its wallets go on | Held, but for finds 10 to 12 |

## Faults under load

Each node had its own network namespace, and each replica its own ext4 disk, so that a power cut lost what was not synced. Fifty or eighty wallets in Python paid, claimed, raced,
resent, tried to spend twice, and walked away after `accepted`. A checker replayed the chain, compared every replica's copy, and held each recorded answer against it. Every audit was clean.

The faults were drawn from kills, pauses, cuts, lossy links, power cuts, and old or empty disks. In a *rollback*, all replicas or a majority ran from old disks for 7 s.
In a *reboot*, all replicas lost power and came back with a new boot id. In all runs but the second, the notary was also unmounted for about half of the time, and each such spell counts as a fault.

| Run | Program | Also | Faults | Calls | Commits | Left after `accepted` | Of those, not committed |
|---|---|---|---|---|---|---|---|
| 1 | The branch | Rollbacks | 27 | 41,260 | 5,654 | 213 | 0 |
| 2 | The branch | A short pool, one fault at a time | 19 | 51,264 | 7,307 | 753 | 0 |
| 3 | e0a9b45b | Reboots, a rollback | 30 | 35,788 | 4,424 | 107 | 37 |
| 4 | e0a9b45b | Five replicas, two faults at once | 31 | 16,821 | 2,332 | 164 | 0 |
| 5 | ba87d86a | Rollbacks, a short pool | 39 | 58,984 | 8,816 | 798 | 0 |
| 6 | 616ae2d6 | Reboots, a rollback | 37 | 33,394 | 4,087 | 266 | 82 |

The 119 were all accepted shortly before or during a reboot of every replica. A leap ends such payments, as the manual says. Note that gateways go on saying `accepted` during an outage that will end in one.
In run 5, one transaction was first seen committed 10 s after its deadline by the client's clock. It was made as a stall of 11 s began, its block's chain clock is within the deadline, and nobody was told `never`.

Three random runs on e0a9b45b gave the register 367 steps from three copies of the folder and an officer. Commands were killed part-way, the notary came and went,
and 22 rollbacks to any earlier snapshot were resumed from any copy. Every confirmed freeze, unfreeze, key and revocation held.

## The upgrade

Three wallets of 0.4.0, one of them proving on its device, paid a shop whose `watch` of 0.4.0 ran throughout. A device of 0.5.0 gave the same keys on one of their accounts.
The servers went to the new program in random order, back, and forward again. Then came `tally upgrade` in two folders, `--finish`, and a leap.

Each run paid about 540 keys, and none failed. The listener printed each once, both programs restored the right balances, and the migrated files printed the same statements as before.
A backup that 0.4.0 had saved was then restored and resumed, and kept the revocation and the freeze.

## What was found

| | Find | Outcome |
|---|---|---|
| 1 | A resume was forced from an old copy while the notary was down. A revoked key then paid again and a freeze was lifted, for good. `status` was content, though the notary had returned with both orders | Mended: an alarm, until `credential publish` orders them again. Until then the key still proves |
| 2 | A ceiling could be raised while the notary was down | Mended |
| 3 | A revoked officer waited 30 s, and got a TLS library's error | Mended: it waits 10 s, and is told the likely cause |
| 4 | If only the notary's tips were deleted, a rollback was served with no alarm | Mended |
| 5 | Snapshots with no record of a notary, as from before the upgrade, serve beside one that is empty | A stated limit |
| 6 | The loser of two resumes hung for over 150 s, in two of five rounds | Mended |
| 7 | A payroll in the currencies `978` and `840` was read. 0.4.0 refused it | Mended |
| 8 | After a wallet of 0.4.0 had paid a request, the shop's other server did not flag a second payment | Mended |
| 9 | A request turns from `expired` to `paid` if another device repeats its id with a later expiry | A stated limit |
| 10 | After a leap, `reclaim` with no key fails in a wallet of 0.4.0 | Known issue leap-3 |
| 11 | The changelog's `set-store` left every replica with an alarm, unless its old store was copied too | The changelog links to the whole procedure |
| 12 | A replica of 0.4.0 that is started after `tally upgrade` says to empty its data | The manual says that the new program is enough |

Each mended case was run again on ba87d86a or 616ae2d6. One report on the last was the script's mistake: it saw a surviving replica ready just after its peers were killed, within the 1.5 s that the manual allows.
With that wait added it passed, as did a harder case in which the survivor lacks the commit and the other two are rolled back.

Of nine earlier cases that show bugs of 0.4.0, eight find the product right. Three of those needed a shared store, and two had hidden a node by editing `nodes.json`, which the register undoes.
The ninth is known issue till-6: at 20 payments a second, a shop's only `serve` hears of one in a hundred over 4 s late. Its p99 was 4.3 s in three runs, and 4.2 s on 0.4.0.

## What was not checked

- Speed, overload, the lanes, the client's budget, and every limit in seconds, such as the 5 s until "expired".
- The full size, separate machines, Kubernetes, and a notary in a bucket or one that hangs.
- Wrong dates, and a change of the replicas or of the TLS authority across a loss.
- Datagrams, gRPC and forgeries in the record. Its networks were made for load tests, so they did not demand registered keys.
- That a device which was shut out cannot read, and notes that are sealed wrongly.
- Data of releases before 0.4.0, and the bindings but for `pay_many`.
- The cases of cancels, expiry, rotation, sealed files and lists on the last program. They ran on earlier ones.
