# "Accepted" rests on evidence, and never on time

## The problem

The promise had been patched three times, each time with another timer. Five scripts still showed an accepted payment losing its nonce to an earlier rival, after one or two ordinary faults:
jolt-1, jolt-2, trail-2, caveat-14 and porter-6. The simulation's storm never checked the promise.

So the test came first: a storm over three gateways, with the roster, a short pool, small disks, and two devices of each account that send rivals and never call again.
On the gateway of 0.5.0, 11 of its first 12 seeds failed. In 7 an earlier rival beat an accepted payment, and in 4 a standby kept copies of jobs that had ended.

## The rule

Before `accepted`, every earlier rival is named by a gateway, decided at this tip, or too old for the ledger.

| Where the rival is | What shows it |
|---|---|
| In a running gateway's table | That gateway's answer to the hold |
| In a block that only the peer has | The answer counts once this gateway has the peer's height |
| Sent by a gateway that has since restarted or vanished | Nothing can. It is too old 60 blocks later |
| Unsent, at a gateway that counts as gone | That gateway sends no newer proof, and ends its unpromised jobs before the others' wait is over |
| In a journal, having yielded | No job that may yield is written |

Both sides judge "gone" by a majority of the replicas. Before, a gateway that reached one replica which its peers could not was taken for gone, and sent on.

## The options

| Option | Pause after a gateway is lost | Why not |
|---|---|---|
| [A lease, two blocks and recalls](gateway-lease.md), as in 0.5.0 | 1.5 to 3.25 s | A stalled log outlasts it, a restart escapes it, and so does a batch behind a follower |
| The same with no limit in time | Two blocks | Three closed blocks can await proofs, with the claim in a fourth |
| Name every transaction to a peer before sending it | None | A round trip on every payment's path |
| Wait out the reference | About 2 s, and 68 blocks | Chosen |

The last had been built once, and was undone for its cost ([client-2](bugs/client-2-accepted-payment-loses-to-its-own-claim.md)). The 8 blocks beyond 60 allow for a replica that is a little behind the one which the lost gateway heard.

During the pause a queued payment hears `POOL_FULL` with `is_queued`. Silence would have every phone copy its job to a second gateway, just as one has been lost.
A new network pays the pause too, since a gateway with an empty disk cannot know that it is the first of its name.

The replicas keep their lease, for gateways of 0.5.0. The rule holds once every gateway is upgraded.

## What later reading found

A model that tested these rules left some leads that it had only read.

| Lead | What became of it |
|---|---|
| A replica that restarts forgets who called it, so a gateway can be found gone up to 1.5 s before its own lease ends | True. A roster now says how long it has run, and the 68 blocks count from the end of any lease that it may have forgotten |
| A gateway that restarts behind a cut has no holds, and sends claims after 30 s | True. Its peers now tell it through the rosters whether they have jobs, and its claims wait while one has |
| A journal's segment can go before its job is written again | True, and [fixed](standbys-on-disk.md) |
| A dead gateway's holds for jobs that it never promised count until their deadlines | True, and right. It may have promised each just after the last answer that it got |
| A dispatcher keeps the room of a lost link's jobs until their deadlines, though they have committed through another | True, and left. It costs promises and breaks none, and the dispatcher does not see which jobs commit |

## What is left

- A job that was written to the journal, and whose gateway died before any peer heard of it, came back as a rival that nobody named. That was [beacon-1](bugs/beacon-1-accepted-payment-loses-to-an-earlier-rival-that-a-returning-gateway-kept.md), since fixed.
- Holds cover nonces and not notes. A payment that takes a revocable note along fails if the note's payer takes it back first.
- A leap of the chain clock still ends earlier promises, but it now takes [a restart of the gateways too](bugs/caveat-20-accepted-payment-is-dropped-by-a-reboot-of-seconds.md), or that [those which ran on call late](bugs/juniper-4-clock-leaps-past-accepted-payments-if-gateways-reconnect-seconds-late.md). New tiers [wait for them](bugs/caveat-6-new-tier-ends-an-accepted-payment.md).

## Two tests that the change had eased

The independent check got its accepted jobs from outages, so its faults met few or none. Those faults now begin in a short pool, and strike once the client has left a job far back in it. A run fails unless a gateway was killed with such a job open.
A pool of one slot was not enough in the short run, whose proofs take no time. Timer proofs there would have ended its test of forged ones, so these faults have a run of their own.

The gateway tests' longer start hid an older fault. `only_an_outage_that_held_a_crowd_has_wallets_defer_and_only_for_a_while` passed if its outage began at 3 s or 14 s, and failed at 3.5 s or 9 s.
The crowd was counted when the first block came. But a replica that is back may answer every read before the feed brings a block, and then no wallet was told to put off its claims.
The gateway now counts the most reads that have waited since the last block, and the test tries all four moments.
