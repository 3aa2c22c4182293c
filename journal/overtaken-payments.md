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

## Two races that were left

The claim could be at a gateway that neither held the payment nor stood by for it. That is the usual case after a failover in a large network: with six gateways,
two times in three by our estimate. And a standby could have sent the claim just before the payment's copy came.

| Option | Verdict |
|---|---|
| The wallet builds on a claim that it has had to send twice | It knows nothing of a claim from an earlier run or another device. Not built |
| The wallet also signs the payment on top of the claim, and gateways keep that in reserve | Needs no timing at all, but changes the call, the copies and the wallet's rule for branches. Not built |
| Every peer confirms that it has dropped the claim before anyone hears "accepted" | Each acceptance waits for the slowest gateway, and a silent one still cannot answer. Not built |
| Every peer keeps a note of each promised payment, and looks before it sends a claim | About 1 GB on every gateway in a surge, if the notes are kept as copies are. Not built |
| **Every peer is told the account and nonce, and drops its older claims at once**, dormant ones too | About 26 bytes to each peer, and nothing kept. It replaced the standby's look through its copies. Built |
| **A wallet that has replaced a claim tells its user "accepted" three blocks later** | A claim that had already left shows by then, and the wallet is still there to build again. Only those payments wait, and for one more call. Built |

Both have tests in virtual time. The first has four gateways, and the claims' gateway stays well, or fails before or after the payments come.
We ran no surge with them: `tally bench` makes two gateways, where the first race cannot happen, and it sends a phone offline at the gateway's word, not the wallet's.

## What it does not cover

- The claim's gateway is paused or cut off when the others are told, and sends the claim when it is back, before the payment has committed. Only a wallet that builds on the claim, at once or in reserve, would close that.
- The claim left in the last block or two, and the wallet does not know of it or is of release 447d41e.
- The payment is built on a bulk claim, which is itself racing the small claim that it replaced.
- The wait is [much longer than was quoted](accepted-too-late.md).

A phone that stays online recovers from the first three.

## The accepted payments of the fourth check

[That check](independent-check-4.md) counted 5,619 and 8,003 payments that heard "accepted" and never committed. Its phones stayed online, so no race with a claim explains them.
Its records list every unpaid tap, though not which had been accepted. All fall into four groups:

| Tapped | Five | Changing | Whose fault |
|---|---|---|---|
| In the first 3 s of the loss of power, or in flight when it came | 4,877 | 5,655 | Their 20 s ended before or with the first new blocks. The power was out for 16.5 s, and [the restart](checkpoints.md#a-start-is-now-mostly-the-replay) took 4 to 6 s more |
| Later in that outage, or just after | 226 | 268 | Partly ours. Some wallets never got as far as an attempt. In the changing network reads resumed 4 s after blocks did, and the generator was up to 5.8 s late |
| During the provers' pause of 10 s, and after it | 1,833 | 10,278 | Ours. The provers were back with 10 s to spare. In 15 s of the changing network's recovery the pool made 77,000 proofs, and 38,000 of its transactions committed |
| While every gateway was down for 6.5 s, and after it | 0 | 748 | Ours, and probably the same fault: restarted gateways kept leaving dispatchers as slow, and in 10 s 74,000 proofs gave 46,000 commits |

The chain clock ended none early. It strayed by 0.31 s at most, and no tap failed sooner than 20.03 s after it was made. It runs through an outage on purpose:
a payer who allowed 20 s must not be charged minutes later. So "accepted" cannot outlast an outage that is longer than the payment's own patience.
