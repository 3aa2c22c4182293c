# A chain clock that leaps, and trusts no date

## The problem

Deadlines and reclaim windows are read on one clock. A deadline is safe if an outage counts long, and a window if it counts short.
When every replica's machine has restarted, only dates say how long the outage was, and dates that all jump look just like a long outage.

675d7b9a had a rule of five parts for those dates, with the operator's date as a referee. Each part had moved the error, and three cases were left as expected failures:

| Case | What it counted |
|---|---|
| [ledger-2](bugs/ledger-2-dates-ahead-at-a-restart.md): every date comes back 200 s ahead | 230 s for an outage of 30 s |
| [anvil-1](bugs/anvil-1-dates-that-are-put-right-move-the-chain-clock.md): dates that were three days behind come back right | Three days for 30 s |
| [ferry-2](bugs/ferry-2-one-wrong-date-of-the-operator-is-kept.md): a date was ten minutes ahead before the outage | Too little, so a payment could commit late |

## The options

| Option | Why not |
|---|---|
| A better rule for dates | The replicas see the same in a real outage as in a false one, so no rule can be right in both |
| Count only measured time | A payment then commits long after its user gave up |
| Add an hour after an unmeasured outage | That ends windows early. And a phone that signs during a longer outage has a deadline beyond it |
| A second clock in the header | Wallets of 675d7b9a parse headers strictly |
| Count only measured time, and leap by 2^40 ms | Chosen |

A leap is a second clock in the high bits of the first. Comparing two readings, and adding a duration to one, stay right, so the ledger, the gateways, the pool and the audit needed no change for it.
Only differences did: the kernel's reclaim rule, the wallet's copy of that, its test for gaps in the chain, the live page's interval, and the two checkers.
A second reading found one more. A new try dates its start by counting back from the newest header, and so would have passed over a cancel that committed just before a leap. Wallets of 675d7b9a still do.

## Shutting out old kernels

A kernel of 675d7b9a would allow every reclaim after a leap, and the ledger cannot tell a reclaim from any other transaction. So each proof names a rulebook, and gateways refuse one that names another.

- A tail on the proof was the first plan. Old gateways cannot decode that, so provers would have had to be told when to begin. The work's result is signed and never checked, so the rulebook's id takes half of it. New proofs then hold at old gateways, and nothing changes size.
- The id is a hash and not the serial, since a restored chain can use a serial again.
- Old proofs are in fact sound until the first leap, and always for a transaction that consumes no note. We refuse them all the same, since later rules will bind every transaction.
- Only the first rulebook exists so far, and provers and wallets name it as a constant. A second one needs a way to reach them.

## Before the first rulebook

A leader that cannot measure the outage may neither leap nor go on. Three ways were weighed:

| Way | Why not |
|---|---|
| Make empty blocks, and leap later | The next leader would not know that a leap is owed, and old replicas can read no new entry that says so |
| Leap, and take no batch until the rulebook | An old replica could lead next, and take them |
| Close no block until the authority offers a rulebook | Chosen |

A new leader's first block may hold its predecessor's batches, so the rulebook goes into the second, and the leap into the first. A gateway therefore demands the first rulebook as soon as it sees a leap.
`tally status` and `tally up` gave the operator's date before, so they order the rulebook when a leader waits for it.

## Resumes

A resume leaps twice past the most that the notary, the restored replicas and the operator's folder know, since the notary can lack the last second. With no notary it leaps 64 times.
At first it always leapt 16 times. But from the fourth leap a counter in wallets of 675d7b9a saturates, which ends one of their checks for a restore that nobody announced.
The first version ordered revocations before that amendment. On a backup of an earlier release the leader was waiting for its rulebook and took none of them, so the resume timed out.

## What else changed

- The replica measured time with `Instant`, which stands still while a machine is suspended. It now uses the uptime that counts sleep. This was reasoned, and no machine was suspended to try it.
- The note beside the data is synced, and written every 10 s in place of every second.

## Checks

**The simulation** cuts the replicas' power and brings them back with dates that are 200 s or three days off. It holds each block against true time: the clock never counts time that has not passed, and leaves none out without a leap.
Its first 60 seeds had 26 leaps, and three seeds failed. Two showed an order that gave up at a leap after its wallet had restarted, which is the design, so the oracle now allows exactly that.
The third was [an older bug in standbys](bugs/leap-1-standby-keeps-a-hold-that-it-put-back.md). With the leap taken out, seed 7 fails on 7.5 s that were left out.

Of 120 seeds on a later commit, eight left out 3 to 10 s with no leap. A replica took itself to know the time once it had seen a block while its tip was fresh, as in 675d7b9a.
But a tip is fresh throughout a stall, and the close that ends one may have lain in a log for all of it. Our first guess blamed only leaps that were heard of late, and mended one seed.
Now a replica knows the time only from a close of its own or from a peer that does, and forgets it at each leap. All of 200 seeds then passed, with 104 leaps.

**The program of 675d7b9a** made a network, in one run by hand on real processes. Removing the replicas' notes stood in for reboots.

| Step | What happened |
|---|---|
| Replicas and gateways were upgraded together | The old notes measured the outage, and nothing leapt. An old phone's own proof was still taken |
| A reboot, with an old prover running | No block was made. Once that was upgraded, `tally status` ordered the rulebook and the clock leapt |
| An old phone paid with `--on-device` | It said that its proof was refused, and paid through the pool |
| Five more reboots, in about 8 s | Old wallets minted and paid after each. A `watch` that ran throughout printed all eight of its payments |
| An old wallet waited to reclaim a note with a window of 40 s, which counts from a deadline 5 s away | It tried early, was refused, and succeeded after 49 s |
| An old wallet was restored from its phrase, and verified a receipt | Its balance and history were right, and the audit was clean |
| A rollback and a resume, in a second run | The clock went from 6 leaps to 8. An old wallet named its lost payment, and paid again |

## What stays in wallets of 675d7b9a

They subtract one reading of the clock from another in two places, and so take a leap for 35 years.

| Bug | What the old wallet does | Why no server can mend it |
|---|---|---|
| leap-2 | A new try dates its start by counting back from the newest header. Every void before the leap then looks older than the try, so it pays | It has read the void, and signs a fresh intent on the state after it. That is byte for byte what a new try that began after the cancel signs, which must commit. Keys and voids are sealed, so no server sees either |
| leap-3 | `reclaim` with no key puts every note from before the leap into one transaction | A transaction commits whole. To take it, the kernel would have to end those notes' windows early, which takes money from a payee who was promised time |

Both follow from the size of the jump, and the table of options shows that a smaller one, or none, lets a payment commit after its user gave up. An old wallet checks each header's attestations, so it cannot be shown another clock.
Both are mended in the wallet, and stand among the upgrade steps.

## Cost

A site that lost power for a minute used to commit the payments that were under way. They now expire, accepted ones too, unless a wallet is still running and sends them again.
In return a site comes back by itself from an outage of any length.
