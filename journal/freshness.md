# Knowing that a tip is recent

## The problem

A client that has seen nothing sends `min_height = 0`, and is promised an answer that is at most a few
seconds old. Replicas and gateways judged that by when their last block or heartbeat arrived. The
independent check froze a replica for 16 s and asked it just after it woke: it answered from block 424
while the chain was near 580. A gateway did the same, 12 s behind. Old blocks were still in their
sockets, and each counted as news. No client went backward, but a wallet would have built on a header
that had already expired. Our own test of pauses had always sent a height.

## Options

| Option | Why not |
|---|---|
| Compare the header's time with the clock | The promises do not assume that clocks agree |
| Notice a gap in the process's own timer ticks | It covers a pause, but not a healed cut or a slow link |
| Ask the leader before each read | A round trip on each of 100,000 reads a second |
| **Ask every 100 ms, and count from when the question was sent** | Chosen |

A replica asks a majority for their heights, and a gateway asks a replica. Any answer was true at some
time after its question, whatever delayed it. A replica whose last answered question is 3 s old refuses
reads. A gateway that is in doubt passes the read on to a replica. The cost is ten small calls a second
on each link. With the gateway's half taken out again, its test failed at the first try.

## Our first fix was too lenient

It let a server answer once it was within a few blocks of what it had been told. The check then cut a
replica off, stalled the chain for 9 s and healed the cut: five blocks behind was now 11 s old. Blocks
are no measure of time. A question now counts only once the server holds everything that its answer
named, which also removed a constant.

## And the second took a restarted peer's word

On separate machines the check found it once more, for a tenth of a second. A replica was five blocks behind when the
chain stalled for 16 s. A peer then restarted, and answered the question with the height that its replay had reached, 200
blocks back. That made a majority, so the replica believed itself current and answered from before the stall.

We had asked the wrong thing. A client can have seen only a block that a majority signed, so any majority holds one of its
signers, but only if each reports what it has *ever signed*. It had reported what it held a proof of now. A peer now reports the
first, and says nothing until its replay has passed everything that was committed before its start. The asker counts its own signatures too.

That makes each question wait for blocks that are applied and not yet published. A review worked out that with one question
at a time, a lag of 1.5 s would have every replica refuse reads, so the questions now overlap.

## The seal's time

The same check put a leader's clock 400 days ahead. Blocks' times never fall, so every receipt would
have carried that date for 400 days. Letting times fall would confine the damage, but a slow clock
would then defeat the payout's guard against recent repeats. Instead the answers above carry each
peer's clock, and a leader that is over a minute from the median uses the median.

That left a majority of fast clocks, which one bad time server is enough for. The check put all three
an hour ahead and back again, and every later block kept the wrong time. Nothing an operator could do
would have mended it. By then the payout's guard no longer looked at times, so we weighed it again:

| Option | Result |
|---|---|
| Follow the monotonic clock, and only creep toward the wall clock | A majority that restarts during the jump still misdates the chain for good |
| A block's time is simply its seal's | Every change of leader could step back a few ms, and one slow clock with a peer unheard could step back a year |
| **Stand still for up to a minute, and otherwise follow the seal** | Chosen. A leader seals behind its tip only as far as a majority of all the clocks says |

The price is that times are no longer sorted, which only `tally bench` relied on, and that a majority
of slow clocks now misdates blocks backward, where it used to stop their time. Either way the damage
ends with the fault.

A review of the first version found three holes. The clocks rode on the questions above, which stop at the first majority
of answers, so a far peer's reading could be arbitrarily old. Readings never expired. And a fast leader that had heard nobody yet
believed itself. Each peer's clock is now read by a loop of its own, a reading lasts 2 s, and a move either way needs a
majority. The test tries every mix of right, fast, slow and unheard clocks.
