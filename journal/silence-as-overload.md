# A phone takes silence for overload

## The problem

A late answer took a cold phone from 4 packets to over 30, so [a full gateway stayed full](simulated-capacity.md#a-gateway-with-cold-phones). [An earlier try](frugal-phones.md#silence-as-overload) at a quiet phone
gained nothing, because handshakes took the packets' place. It needed a gate, which now exists.

A phone cannot tell four silences apart: a dead gateway, a lost packet, a network that blocks UDP, and an overload. The first three must stay as cheap as they were.

## The design

| Part | Rule | Why not more |
|---|---|---|
| A class in the clear | New payment, question, or background. A payment that was refused, or has met silence, says background | The gate cannot remember what it turned away unopened |
| Long pauses | Kind 6 is a refusal of up to 30 s. The call leaves the client, so no probe, copy or dial is left to send | It can be forged, so after 60 s of them the phone tries a session |
| The hush | Three further packets go out as before. After those, one every 1 to 4 s | A wallet must learn its outcome within 5 s of an outage's end |
| Dials | 1 to 2 s apart, within the budget. None within a gateway's pause, and after one four times as long each time | The second is for blocked UDP on the day that a gateway is dead |
| Trust | Only a finished handshake ends the trust in datagrams | A full gateway's kernel takes connections too, and that had made every later dial free |
| Silence after a pause | Two further packets, and then that pause again | One is the copy for a gateway that has died meanwhile |

## What it gains

One phone that hears nothing for a minute, from gateways whose kernels take connections: 0.6.0 sends 76 datagrams and dials 35 times. The first hush sent 34 and dialled 10 times.

Two gateways that share a fifth of a core, four phones in five cold, deadlines of 8 s, seed 0, a scale of 25. The limit was 680 to 700. One run each.
**The gate changed between the rows too**, so only the last two columns are surely the phone's own.

| Offered | Gateway; phone | Paid, of the limit | Calm after | Datagrams a second, 10 to 20 s in | Dials |
|---|---|---|---|---|---|
| 4 times | Lanes; frugal | 89% | Never | 27,800 | 6,700 |
| | Gate; 0.6.0's | 80% | Never | 20,700 | 2,800 |
| | Gate; the first hush | 160% | Never | 8,400 | 420 |
| | Gate; the final hush | 156% | Never | 6,800 | 20 |
| 10 times | Gate; the first hush | 70% | Never | 44,700 | 17,000 |
| | Gate; the final hush | 127% | 7 s | 40,000 | 5,800 |

The second and the fourth row had the same gate. Over 100% means that reads and claims waited.
At four times, what kept the gateways 90% busy after the fall was the account reads of 35,000 expired payers, which that gate asked back every few seconds.

In virtual time, a region that is gone costs what it did (p99 794 ms), and so does one that goes (1,260). With 2% loss the p99 is 735, from 752. **With 10% loss it is 954, from 929, and the longest wait 2.3 s, from 1.8.**

## What went wrong

- **The first hush capped dials at one in 8 s.** That looked like nothing for one phone. For 126,000 it was 17,000 a second.
- **The fourfold pauses then broke a promise.** Where UDP has just been blocked, a dial is the only way. With both gateways killed for 15 s, 11.7% of such phones' taps went unpaid, and none on 0.6.0.
  Those pauses now need a full gateway's word. So a phone that has heard nothing at all dials every 5 s, and **the figures above for ten times the limit are from before this**. Expect more dials there.
- **It hushed phones that were on sessions.** Three tests of hung balancers failed, since a redial is charged as a retry. It now holds only while datagrams are trusted.
- **A kernel's accept counted as a sign of life.** The call then withdrew its copy from the live gateway, and the hush held back the next. With UDP newly blocked and a gateway dead, a read took over 6 s.
- **A copy that found no gateway used up a turn.** One phone was silent for 5.6 s. Only what is sent counts now.

## The wallet's doubts and deferral

A shed payment asked up to three times whether another copy had committed. That fired only for `OVERLOADED`, and the gate refuses every `Prove` as `POOL_FULL`. An outcome may now wait for the end of a pause. So the doubts are deleted.

**That left a hole, which we saw and took for rare.** A gateway takes a payment and stalls, the copy at another is refused, and the refusal ended the call. The receipt then found no socket.
In the next run at full size, 129 payments that had committed sat out a pause, for up to 13.7 s, most likely for this reason.
So a refusal now ends a payment only once no copy that has gone out is left, or its pause is over. That costs no question, and a dead gateway makes no pause longer.

Still uncovered: the first gateway commits the payment and then dies, or its receipt is lost and the request that is sealed anew is refused. The wallet then learns when a return gets in, or at its deadline.

The deferral stays, since gateways still send `defer_ms` after an outage. It was not raced.

## Copies in calm

At full size 4 to 7% of the log was copies. We had blamed the steady phone's margin alone. There is a second source: a payment that a live gateway has held for 650 ms is copied,
and at 70,000 taps a second the gateways' p99 was 971. Proofs for each payment, in virtual time:

| Change | Stalls of up to 100 ms, once a second | Up to 200 ms | Blocks late by a mean of 130 ms; 300 | p99 with a region gone: all; phones within 70 ms |
|---|---|---|---|---|
| None | 1.010 | 1.050 | 1.015; 1.154 | 794; 559 |
| **No copy within the gateway's own usual time** | 1.010 | 1.050 | **1.005; 1.140** | 794; 559 |
| That, and a margin of 70 ms where the p99 has room | 1.006 | 1.043 | | 794; 587 |
| 100 ms | 1.004 | 1.030 | | 796; 616 |
| 150 ms | 1.004 | 1.020 | | 798; 670 |
| All the room | 1.004 | 1.018 | | 801; 799 |

Only the first is built. A wider margin saves under 1% of the proofs for stalls like those that were seen, and adds its whole length to most phones' wait at a dead gateway.
The real fleet's p99 is 780 ms in calm, so it has no such room. [The patch](silence-as-overload-margin.patch) has the variable. Neither cause has been confirmed on many machines.

**A mailbox page with a note still takes three datagrams.** It has 1,430 bytes on a small ledger, a packet holds 1,187, and both of its paths grow with the ledger. Nothing that the phone does can change that.
