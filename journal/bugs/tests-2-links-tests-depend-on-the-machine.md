# tests-2: the links' tests failed when the machine paused

**Found by** CI, in which `a_lost_receipt_needs_no_second_request` counted two packets for one.

**Cause.** These tests count packets over real sockets. A request is repeated 135 ms after its round trip of a second, so a thread that is off its core for that long looks like a lost packet.
We did not see the pause in CI itself. Stopping the test program for 400 ms about once a second failed three others of the 48 in one run.

**Fix** (`crates/net/client/tests/links/clock.rs`). The phone, the proxy and the servers share one thread, whose clock moves by a millisecond each time that it has polled its sockets. No assertion or limit changed.
Four runs with those pauses then passed, and one with all 48 tests at once on two busy cores.

**Tried and wrong guesses.** Tokio's paused clock alone was ruled out by reasoning: it skips to the next timer although a packet is on its way. A longer round trip only makes the failure rarer.

**Cost.** The tests take longer on a busy machine, up to 42 s against 27.
