# accept-1: a starved gateway accepted connections slowly, even closed ones

**Partly open.** A model found it while it measured [the clearing of a backlog](../clearing-a-backlog.md#cold-phones-at-a-starved-gateway).

**How it showed.** A gateway that was short of cores had 1,900 connections in its queue, of which about 200 were still open. Cold phones learnt their outcomes about 10 s late.

**Cause.** Such a gateway rests after each connection that it accepts and each handshake. It did so also for phones that had hung up.

**Fix.** While it rations, it asks the system whether the caller has hung up, both as it accepts and when the handshake's turn comes. Such a connection is closed at once, and takes no rest.

**Tests.** The two in [listener/tests.rs](../../crates/net/node/src/listener/tests.rs).

**Cost.** One system call at each of those steps, only while cores are short. A payment in the hello of a closed connection is then not taken, and its wallet sends it again.

**What is left.** The case still showed the bug in a run with this fix alone: 26 s after an overload by 2,250 cold phones a second, no handshake ended within 3 s.
We infer that more phones then dial than the ration lets in, so that the queue is full of open connections. Serving the newest first would help only as many as the ration allows. It was not tried.
