# Cold phones stay unpaid after an overload has ended

**Found by** [the full-size run of 0.6.0](../where-0.6.md). 40 s after the load had fallen, half of the cold taps were unpaid and phones opened 21,000 connections a second.
The gateways answered in 430 ms, and the generator sent fewer calls than its wallets asked for.

**Two states can outlast an overload.** That run's marks are those of the first, which is the generator's. We matched the marks on a small network, and did not trace the large run itself.

## The generator's

0.6.0 played 400 taps a second on six gateways, which were paused for 3 s in every 3.3 from second 10 to second 23. Only the process that holds the phones' clients was given less CPU.
Each row is one run, on a busy machine, and none is valid.

| That process's share of a core | Calls asked; sent, in a second 36 s later | Its open files | Unpaid | Calm |
|---|---|---|---|---|
| All | 1,063; 1,063 (31 s later) | 419 | None | 11 s after the pauses |
| A third | 1,603; 334 | 6,500 | 40% | Never |
| A sixth | 1,481; 115 | 20,000, its limit | 69% | Never |

In the last row the phones that share connections had a median of 432 ms, so the gateways were well.

**Cause.** Thousands of phones share one thread. A phone that hears nothing costs it far more than one that pays: every late link has a task that wakes each 25 ms, and handshakes follow.
The thread takes its orders in one task, which gets one turn for each round of all the others, from a queue with no bound. So calls leave long after they were asked for, and come back
to a thread that is late with them too. Each such process tips or not by itself, which would explain a median of 845 ms beside 50% unpaid.
Real phones share no thread, so they do not have this. What phones remember is not the cause: the first row shares as much, and recovers.

**Fix.** A phone now checks a gateway that has been silent for a second five times a second, in place of 40, and has one timer for all its links. The generator's queue is the generator's to mend.
With those changes and [fewer packets](../frugal-phones.md), the second row left no tap unpaid, and was calm 31 s after the pauses. We did not measure them apart.

**Test.** `a_phone_checks_a_long_silence_seldom_and_gives_up_on_it_as_soon` in [liveness.rs](../../crates/net/client/src/machine/link/liveness.rs).

**What is left.** We expected a silent phone to wake under half as often. In 20 s its timer is set 1,217 times, against 1,398 with the old checks.
The rest are probably its repeats and dials, which each ask the budget every 100 ms. Those wakes look for no other gateway, but the budget could say when it will have room.

**Wrong guesses.** We first starved the whole generator. Its wallets' threads then fell behind before the phones did, and there was hardly a handshake.
A rush against the narrow phones' process alone, with well gateways, was calm again within 5 s. It takes silence to tip it.

## The client's

Phones that share nothing can keep a gateway full too, but then the gateway is slow. In virtual time, with a buffer of 2.7 s, a tap of 0.6.0 sends and draws about 17 datagrams and makes 2 to 4 dials
once answers are late. After a rush, 15 taps a second then stayed at a median of 3.7 s, on gateways that read 75 packets a second. Today's phones stay at 3.2 s.
**That is not mended.** [Frugal phones](../frugal-phones.md#silence-as-overload) has what a quieter phone would gain, and why the gateway must act first.
