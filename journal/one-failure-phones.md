# Phones through any one failure

## The problem

At 447d41e a vanished gateway cost cold phones 1.7 s for as long as it was gone, and left its listeners deaf for minutes. One behind a narrow
link held payments for 12 s. The calm floor is 490 ms, so a target of 1,000 leaves under 500 ms to notice and to move. Most cold phones meet a
fault for the first time, so memory alone cannot get there.

## A second gateway as the clock

A short time-out is dangerous because silence may be the phone's own: a radio that is waking, or a link of 3 s. The old client therefore moved
by TCP only, at three round trips. Now a probe of 16 bytes goes to a gateway in another zone beside the payment. If it is answered and the payment is not
acknowledged, the payment follows by datagram. If neither is, the payment's bytes stay home until some gateway speaks. So the wait can be 1.25 round trips
and 25 ms, and a phone on an unmeasured 3 s link is still served once.

The probe is a request that cannot open, which gateways of 447d41e answer too. Its answer says whether the gateway takes payments, and what delay all gateways
share. Without that, a pool that queues for half a second would get every cold job twice.

We did not build gossip about dead gateways. It would reach a phone only after the contact that it is meant to save.

## Two trade-offs, both built

The rivals are in the commit "Try sending to two gateways at once, and frequent pings". Three zones on one machine, 600 taps a second with half
of the phones cold, 2,000 listeners, and one gateway frozen from 18 s on. Three seeds, alternating. **The machine's load was 24 to 88 on 32 cores, and the generator was
late in all but the first run of the first two columns.** So trust the proofs, and the rest only where the gap is wide.

| | Built: hedge, two subscriptions | Two gateways at once | One subscription, pinged every 0.5 s |
|---|---|---|---|
| Proofs for a calm commit | 1.006, 1.006, 1.005 | 1.608, 1.611, 1.581 | 0.992, 1.011, 1.007 |
| Gateways' CPU in 12 calm seconds | 9.6, 7.6, 8.7 s | 11.6, 12.0, 10.9 | 9.1, 9.7, 9.4 |
| Gateways' memory | 277, 276, 280 MB | 285, 295, 305 | 263, 267, 253 |
| Cold p99 in the fault's first 10 s | 661, 743, 714 ms | 518, 665, 740 | |
| Tap to a listener's notice, the same | 536, 698, 579 ms | | 1,530, 1,209, 1,061 |
| A payment's bytes, calculated | About 3,700 | Twice that | |
| A listener's hour, calculated at 270 bytes a ping | 1,800 pings, 0.5 MB | | 6,000 pings, 1.6 MB |

**The hedge wins.** Sending twice saves about 140 ms during a fault, and costs a second proof for every payment of a real phone, always. With no zones it looked free,
since both copies reached one dispatcher and shared a proof.

**The second subscription wins.** It costs about 8 KB of a gateway's memory for each listener, and a vanished gateway then delays nothing. Frequent pings
miss 1.5 s at times, wake the phone three times as often, and saved no CPU. The ping every 4 s is only for a router that forgets both connections.
In the background a day takes 130 KB, by the test that counts it.

## On separate machines

One run at f5b8cf8 in three zones at 17,400 transactions/s, each fault held for 23 s. The p99 in ms, for the first 10 s and for the rest. No tap was unpaid.

| Fault | Ordinary | Cold | Notice |
|---|---|---|---|
| A gateway vanishes | 778; 717 | 865; 818 | 778 |
| A zone vanishes | 706; 547 | 754; 720 | 748 |
| A gateway on 10 Mbit/s | 777; 567 | 777; 740 | 877 |
| A gateway loses 20% | 721; 574 | 792; 766 | 650 |

## The two tails

- **A receipt after 13.5 s in a queue of 2.5 s.** We suspected a time-out. But the old and the new client gave 11,167 and 11,168 ms on one seed, so nothing
  random was involved. The phone's round trip was nearly 3 s: one for "accepted", and three to open a session and wait. A distant phone now waits by datagram, and the
  worst wait on that seed is 6,343 ms.
- **Replies over 512 bytes lost.** Any packet counted as proof that UDP works. A probe now finds that the gateway has finished, and the phone then opens a session
  beside each datagram until a large reply gets through.

## What we got wrong

- **Quick suspicion feeds an overload.** A back end took 280 ms of silence for a fault. At 220,000 transactions/s every gateway stutters for that long, and it
  sent each payment 1.45 times. A gateway is now late only after a longer silence than it lately came back from, and a payment is overdue only against what another gateway achieves.
- **A frozen gateway's system still takes connections.** That counted as life, so payments under way when it froze took up to 1.9 s. It no longer does for a phone whose datagrams get through.
- **Only payments were judged.** Reads stayed behind the narrow link for up to 19 s after the payments had left. They now follow them.
- **The first second subscription was often in the same zone,** since the zones come with the first session. It now waits for them.
