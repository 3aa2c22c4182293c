# A second gateway for accepted jobs

## The problem

A phone that hears "accepted" may go offline. One gateway alone held the job, so when it died 10 to 14 of 26 such payments failed.

## Options

| Option | Verdict |
|---|---|
| Write jobs to the gateway's disk | Survives a restart, but not the machine or its zone. Not built |
| Let the dispatcher, which has the witness, finish the job | It may be in the same zone, and it knows nothing of chains or of proofs that are already made. Not built |
| Copy every job on arrival | Every calm payment would send its witness twice, for nothing. Not built |
| **Copy a job when it is about to be accepted** | A calm payment pays nothing. An accepted one waits a round trip to another zone. Built |

## What makes it small

- **The rules know nothing of connections.** Copies are numbered, and each bulletin says how many have been sent. A gap shows a loss, whether
  a link broke, a queue overflowed or the standby restarted, and then all copies at that peer are sent again. A single lost copy would do
  as well, but for a later child that may rest on it.
- **Nobody tells a standby to drop a copy.** It has the feed, so it drops those whose nonce has passed or whose time is over. A stale copy is
  harmless, since anyone who holds a witness may have it proved until its deadline.
- **A dormant job is not decoded.** It costs its bytes and about 320 more.
- **A false alarm is undone.** A gateway that is paused for 2 s in a surge would otherwise have 300,000 jobs proved twice. The standby keeps
  each copy after taking it up, and withdraws the job if the gateway returns. It withdraws only jobs that it made from that very copy, or two
  gateways could each leave a job to the other.

A gateway's public port asks for a certificate only if the hello names that one gateway, which no wallet does. So there is no new port.
Folders made by 447d41e list no gateways, and such a network would have gone on accepting with no standby. So replicas keep a roster.

During a rolling restart, an old peer never answers. A new gateway that knows only old ones holds its calls open until they commit.

## The same fault elsewhere

A job was also dropped, with nobody left to send it again, when the pool's queue was full as it came back for a second proof; when its phone
called again and the gateway then became unfit or lost the pool; and when a replica could not be asked about its account. A promised job now
rests and tries again.

A child could be accepted while its parent was still unchecked, and so possibly a stranger's. Now all its ancestors must have passed.

## What it does not cover

A job whose ancestor was proved by the phone fails if that proof expires, at either gateway. And two failures within about a second, of a
gateway and its standby, lose the job, as the phone's own resubmission is then all that is left.

## Evidence

`standby.rs` among the machine's tests joins up to four gateways. The simulation's `leave_at_accepted` has 100 phones queue about 200
payments and leave, and then loses a gateway in six ways. On real processes, an accepted chain outlives its gateway in an outage.

## A standby in the same zone

The independent check cut one zone off from the others, while phones still reached it. Its gateways fell back on each other and said "accepted", and the job committed only after the heal. Had the zone died, it was lost.

Our first fix never used a gateway of the same zone. That failed a test that was right: a job that has been promised already is safer with such a copy than with none. So the copy is still made, but it promises nothing, and it moves once another zone answers.
