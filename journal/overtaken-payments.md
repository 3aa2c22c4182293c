# Accepted payments that lost to their own claims

## The problem

"Accepted" must outlive any one gateway or dispatcher. We ran a short surge in which every phone leaves at that word, and killed one of each:

```sh
tally bench workloads/surge.toml --out run --offline-when-accepted --scale-time 0.25 --until 45 --set give_up_s=50 \
  --set 'fault=[{at_s=110,role="front_door",action="kill",for_s=30},{at_s=160,role="coordinator",action="kill",for_s=30}]'
```

A few accepted payments never committed. In the two runs that we examined, each such payer had a claim due from before its tap, nearly always from the surge's first seconds.

## A wrong guess

We took them for payments that were built on a queued claim, and waited with it. A dispatcher lifted such a claim to the payments' queue only if it held both jobs and had checked
the claim first, which a move undoes. That gap was real, so the rule is now the gateway's, which sees the whole chain. But the next run lost 27.

## The cause

A wallet that pays while its claim is queued takes the claim's notes along, under the same nonce. A dispatcher puts the older rival back, again only if it holds both and has checked both.
The first claims of a surge are at the front of their queue, may have gone to whichever dispatcher had a free slot, and are unchecked after a move. So the claim commits first. A wallet that is online
builds its payment again, which is why no earlier run showed it. We inferred this from the records and the code, and the fix bore it out.

| Option | Verdict |
|---|---|
| The wallet builds on the claim, and never races it | Complete, but each such payment takes a second proof just when the pool is short: about 6% more in this surge, by our estimate. Older wallets would still race. Not built |
| The dispatcher looks for a newer payment when it starts a claim | Misses jobs at two dispatchers. Not built |
| The gateway withdraws the claim when it accepts the payment | Needs the same rule again when a copy arrives, and when copies are taken up. Not built |
| **The gateway asks just before it sends a claim** whether a later payment for that nonce is promised, in its table or among the copies that it keeps | One place, for a wasted proof now and then. Built |

A payment is also not accepted once a claim for its nonce has gone out.

## Results

| Build | Load | Accepted | Never committed | Run |
|---|---|---|---|---|
| 4b57b4c | A fifth | 43,177; 42,133 | 6; 2 | Invalid |
| The gateway lifts claims | 0.3 | 62,649 | 27 | Invalid |
| Claims yield too | 0.3 | 62,089 | 0 | Invalid |
| The same, two at once on a starved machine | 0.3 | 66,971; 65,290 | 168; 2,234 | Invalid: the generator was up to 42 s late |
| **The same, on cores of its own** | Whole | 206,789 | **0** | Valid, with a clean audit |

In the starved runs commits all but stopped for seconds, and the lost payments were mostly second attempts from the seconds around the kill, whose payers had no claim. We think that they came too late for their deadline of 50 s, and did not prove it.
Those two runs, the one that lost 27 and the first also failed the audit, for outcomes learnt late.

About 0.5% of taps go unpaid in the other runs. Those that we examined were second taps of phones that stayed offline until the first one's deadline.

## What it does not cover

- The claim is at a gateway that neither holds the payment nor stands by for it, which takes three gateways, and the dispatchers do not put it back either.
- The standby sent the claim less than a block before the payment's copy reached it.
- A job is accepted even if its quoted wait passes its deadline, since the pool may grow.

A phone that stays online recovers from the first two.
