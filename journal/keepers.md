# Keepers: the gateway's half of reservations

## The problem

`accepted` rested on a second agreement, among all gateways: standbys, holds, journals, rosters and nine obstacles. [At full size](stairs-with-watches.md) its links carried 58,000 packets a second at any load,
and every gateway watched every account that any other had accepted. Any gateway's start or loss stopped all promises for 68 blocks. Each round of testing found another way to lose a payment, and `journal/bugs/` has over twenty.

## The design

The ledger reserves the nonce, and the replicas store the job. [The manual](../docs/gateway.md#accepted-payments) describes it. One rule shaped the gateway's part: **only blocks say what a gateway keeps.**
Orders may be lost, and nothing tracks them. A job that ends for any local reason, or a grant that comes for a job that has gone, leaves a reservation with no job, and that is fetched. So no ending needs a rule of its own, except the three that release.

| Question | Chosen | Turned down |
|---|---|---|
| How orders reach the log | A field of their own, sent once. A job asks again after 3 s if a caller still waits | Among the batches, which are counted and sent again after an election. Two more queues would have had to count entries that hold no job |
| When a job counts as promised, for the pool and for setbacks | At the grant | When it is ordered, as a copy did. A refused order would then need a way back |
| A copy of a reserved job at another gateway | It runs as any job, and its caller hears `accepted` from the keeper's grant | Parking it. That saves a proof, but a phone that stays could no longer get round a keeper that limps |
| A job that another gateway has adopted | It is dropped, unless it has a caller or a proof | Keeping it. A rolling restart would prove a gateway's share twice for 10 s |
| When a promise's patience ends here | Nothing is released, and the ledger ends it by its own clock | A release. Another gateway may have just extended it, in a block that this one has not seen |
| A frozen payment | It stays reserved, and is tried every 2 s as before | A release, which would end it for a freeze of a few seconds. The owner's cancel passes either way |
| A fetched job whose witness the pool refuses | Released after 60 refusals | At the first, which would let one wrong prover end a promise. Never, which would let a stolen gateway key hold a nonce for an hour |
| A repeat of a cancel that came before the grant | It stays held back | Counting the repeat as later. One device's void, which its wallet sends again by itself, would then end another device's accepted payment |
| How soon ancestors are needed | From the reservations above them | From the children in the table, as before. A child may be with another keeper |
| Promises while proofs queue for the log | Still refused, by the old rule | Deleting that rule, as planned. Promised jobs now go first, but if all are promised that helps none |
| The upgrade | A new gateway calls the old roster, which stops the old ones' promises, and holds claims back while any has some | An operator's pause before the gateways' restart. It is one more step, and forgetting it would break promises silently |

None of the turned-down options was built.

The bulletins had three more jobs. An outage is now one in which most dispatchers answer and none has a later block. The leader says whether another gateway reaches the pool. Lost races go to every replica, and come back in slices.
One case changed: a gateway that reaches neither a replica nor a dispatcher can no longer learn that all the others are as badly off, and sends its callers away.

## Measured

`workloads/surge.toml` at 3% of its rates and a quarter of its times, with `--offline-when-accepted`: 27,000 taps, two gateways, three replicas. One run each, on four cores of a machine with a load average over 100.
The generator was late in every run, so the counts are sound and the times are not. 0.6.0 is a release build with its own generator, and the other has the tests' profile and not yet the gate.

| Four wipes of a gateway, for 5 to 8 s each | 0.6.0: told `accepted` | Lost | Reservations: told `accepted` | Lost |
|---|---|---|---|---|
| In turn, 13 s apart | 2,482 | 0 | 10,673 | 0 |
| In pairs, so that both are down for 1 s | 2,477 | 734 | 12,232 | 0 |

The audits were clean, except in the last run, which shared its cores with other tests: there 31 payers learnt their outcomes late. In turn, 0.09% of taps went unpaid, against 0.03%, and 1.2% of proofs were wasted, against 0.4%. [The waste comes when phones return](reservations-checked.md#wasted-proofs).

The pairs were played again with the gate and the last mend below, and no other test on those cores: 10,595 heard `accepted`, none was lost, and the audit was clean. Its 24 unpaid taps were all made while their phones were offline,
which the generator has them be after an earlier `accepted`. More promises therefore mean more of those.

A network of 0.6.0 was also upgraded one node at a time, by the manual, with 70 taps a second on a pool that proves 40. Each gateway's journal had 640 segments when its turn came. The first was stopped, which took the old program about 20 s, and the second was killed.
Of 3,717 payments that heard `accepted` before and after the upgrade, none was lost. The run was valid, its audit was clean, and both journals ended empty.

larch-4's script gave each gateway 1 Mbit/s to the replicas, and needed 60 large payments to be accepted before that showed. Now their jobs must first cross that link, and all 240 senders heard that they must stay. So the script can judge nothing, and
`an_accepted_payment_passes_a_queue_for_the_log_that_forms_afterwards` replaces it. **larch-4 is narrowed, and not ended:** links that narrow later, below what the accepted payments alone need, still lose them.

## What it costs

- `accepted` waits for a block. A job whose proof is only overdue, and not quoted as far back, hears `is_queued` after 1 s and `accepted` at its next wait.
- An account has at most 64 reservations, where a chain of any length could be accepted.
- A cancel that reaches a gateway in the block before the grant loses, unless its wallet tries another gateway.

## What the tests found

| What we first built | What happened | The mend |
|---|---|---|
| A repeated call extended the job's patience, and did not mark it | The deleted renewal of copies had done that marking. A job that was now in time was still called too late | It is marked |
| One order for a job in 3 s | A call with more patience, soon after the first grant, waited those 3 s for its extension | An order that fell short is made again at once |
| Once a sender was told `is_queued`, every waiting caller was owed `accepted` | A caller that had begun to wait for the receipt earlier got `accepted` in its place | Only callers that come afterwards |
| A rival that was held back left the pool under a new id | Its caller's timer went with the old id, so it was silent past the 1.1 s after which clients copy | It hears at once that it is queued |
| Any sender that had waited 1 s for a grant heard `is_queued` | In the simulation, 4 of 8 seeds with 300 ms on a gateway's links missed 3 s for a receipt. The wallet's second call cost a round trip | A gateway whose rows are late stays silent. And a job that is in a batch is not reserved |
| Any job that fitted its deadline was reserved | A wallet's first attempt lasts 5 s, and it replaces that as soon as it hears of a wait. The reservation held the replacement back, which cost two round trips and would contest the account. The storm's seed 9 missed 3 s for a receipt by it | No job within 6 s of its deadline is reserved. It would not outlast a move either |

## The tests

The machine's tests gave each gateway a ledger of its own. They now share one, with the ledger's real reservations and the replica's real cutter. All names are in `crates/gateway/machine/tests/rules/`.

| Of 0.6.0 | What became of them |
|---|---|
| standby.rs: a lost gateway or zone, a second loss, a quick restart, a gateway that cannot finish, a false alarm, a full queue, lifted claims, a parent that committed unseen, ancestors' due times, a copy's end | keeping.rs, case for case |
| standby.rs: a calm payment, no `accepted` before a second place has the job, a cut zone, a lost bulletin, ancestors that nobody was promised, patience in small steps | reserving.rs. The second place is a majority of the replicas, and a lost bulletin is a lost order |
| standby.rs: claims that yield | rivals.rs |
| standby.rs: a zone that is cut off lets readers go | outages.rs, by the dispatchers |
| standby.rs: three cases of a standby that also has the job, and two of a gateway that takes itself for the only one | One case of an adopter that has the job already. No gateway counts the others any more |
| rivals.rs, evidence.rs: an earlier rival at a peer that is paused, cut off, behind or unchecked; a claim that has left for the log; strays | rivals.rs. **The demand is turned round:** the old tests wanted no `accepted` while a rival might win. The new ones want that an accepted payment wins, for a claim, a payment, a cancel and a veto |
| rivals.rs: seven cases of how long a hold lasts | A rival waits for as long as the reservation stands; a cancel frees an adopted chain's nonces; nothing is left of a chain that has ended |
| rivals.rs: forgeries, submitted parents, onlookers | rivals.rs, the same |
| evidence.rs: an era to come, the first blocks after a stall, the pause | reserving.rs. The pause itself is the leader's, and is tested on real processes |
| evidence.rs, absences.rs, stops.rs: full and hanging disks | reserving.rs, with the replicas' stores stuck |
| absences.rs: the two cases that were expected to fail (beacon-2) | rivals.rs: `no_claim_takes_a_nonce_that_was_promised_by_gateways_which_have_all_gone`, which passes |
| absences.rs, evidence.rs: how long an absent gateway stops promises and claims, its alarms, the rosters, being out of touch | reserving.rs: no start, loss or absence stops either, even for a block |
| stops.rs: rolling restarts in an outage, restarts of every gateway, no new patience | keeping.rs, with no disk. inherited.rs has the last for a journal of 0.6.0 |
| stops.rs: four cases of a gateway that stays for the last copy | Gone with last copies. On real processes a gateway now stops in an outage, and its payments commit |
| sent_chains.rs | rivals.rs and keeping.rs |
| disks.rs | It is about reads, and is unchanged |

Other tests of `accepted` now wait one block for it. On real processes, the gateways lose their disks, and a revoked gateway's payments must commit, where they were given up.

The simulation's backlog had two chains of 180, and has the same 360 jobs in four, since only 64 of an account are reserved.

The simulation's oracle excused any rival that was sent after the payment. It now excuses only a cancel or veto that was sent after the grant. It also demands that `accepted` is said under a block that holds the reservation,
that no block ends that reservation without one of the stated reasons, and that some gateway runs each job 5 s after a gateway's loss and 15 s after a storm. The storm also kills every gateway at once.
It has one new excuse: most replicas have been without their disks at once, which only the simulation's abstract log outlives. At first any two losses counted, however far apart, so a broken refill would have passed every storm.
A loss now stops counting once its replica has been level and in reach of its peers for 4 s. Waiting until it lacked no job would have excused a broken refill for ever.

## A gateway that sent its callers away at full size

In the stairs with reservations, one of 54 gateways called itself slow for most of 100 s, and refused up to 7,000 calls a second. This is from its samples and its log, and nothing was changed for it.

| Seconds | Its own delay, ms | The median gateway's | Its mean time to a receipt, ms | The median gateway's |
|---|---|---|---|---|
| 20 to 60 | 21 | 10 | 359 | 367 |
| 68 to 78 | 49 | 10 | 442 | 386 |
| 96 to 104 | 54 | 11 | 420 | 382 |
| 120 to 180 | 55 | 13 | 496 | 435 |

It kept the rule, which is twice the others' delay and 50 ms: its samples reached 90 to 120 ms, and each relapse doubled its rest. But when it did serve, a receipt took only 40 to 60 ms longer there, and a refusal costs a cold phone
a round trip of 50 to 200. **So it was probably wrong to leave.** Its listeners and sessions did move away. About seven tenths of a gateway's usual calls kept coming, which we take to be cold phones: each draws a gateway afresh.
The margin should be at least a phone's round trip, or datagrams should be served while only sessions are sent away. Neither was tried.
