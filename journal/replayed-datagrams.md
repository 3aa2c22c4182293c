# Answering a datagram once

## The problem

A gateway kept no state for datagrams, so it answered a recorded one for ever. The replayer cannot open the reply, but an empty mailbox
page is smaller than one with a note. Replaying one `GetNotes` showed when that wallet was paid. The same holds for a nullifier, an outcome and a payment.

## Options

| Option | Verdict |
|---|---|
| Pad every reply to one size | A page has no bound that fits three times the request, and timing would still show whether a replica was asked |
| Keep the first reply, and send it again | It shows the first answer to someone who never saw it, and a restart forgets it |
| Judge by `min_height`, which old wallets already send | A cold phone's is days old |
| A token from the gateway's process, as in QUIC's retry | It needs no clock, but after each restart every one of three million phones pays a round trip |
| **The time of sealing, and a set of the requests of the last 9 s** | Built. The set is bounded by what one core can open |

The time travels as `Call.id`, which datagrams did not use, so new phones work with old gateways. A new process refuses any time that its
predecessor could have taken, so it needs nothing on disk. When the set is full or the clock is set back, the oldest time that it takes only rises.

A request that may be a replay gets the same 16 bytes at once, whatever it asks. If it is a payment its proof is started anyway, with no reply. So a wallet
of 447d41e, which gives the time as 0, has its proof made during the handshake. By calculation that costs it about 100 ms at a round trip of 200.

A phone whose reply is lost must now seal again. It finds that out by a probe, which also shows whether the gateway is alive.

## What we got wrong

We first allowed a phone's clock to be 1 s ahead. The workloads' idle phones drift by 2 s, so a quarter would have paid a second trip. The allowance is 2.5 s.
That is also how long a new process must refuse datagrams, so a gateway calls itself ready only then.

## What it rests on

A gateway that restarts with its clock set back takes the requests of that earlier moment as new, once each. Nothing within one process depends on the clock being right.
