# teller-3: One pause during a proof makes a running wallet stop proving on the device (open)

**Found by** a model that tested the clients and connectors. This is its report. No fix has been tried, and [the known issues](../../docs/known-issues.md) lead to its test.

**Rank** 3. **Takes** one pause or sleep of the wallet, during a proof, for longer than 60 blocks.

**Promise.** W23: "With `--device-key` the device proves when the pool is slower". docs/wallet.md: with `--on-device` "It always proves, unless it is too slow, is refused, or loses to another device for 6 s."

**Steps.**
1. Run `serve --device-key K --on-device`. A proof takes about 0.2 s.
2. Send SIGSTOP during one proof, and SIGCONT 20 s later. That payment commits.
3. Make 30 more payments. Then kill the prover, and pay again.

**Expected** that the device proves them. **Got** "this device needs 20 s for a proof and has 7 s, so the pool makes it". The last payment answers 503 `unknown` after 30 s. Meanwhile the pool sees the witnesses that the user chose to keep from it.

3 of 3 runs. The control pauses between two payments, and the last one commits in 0.4 s. The script holds the prover for 2 s as the wallet wakes, so that the device's late proof is first. Without that it showed in 4 of 5 runs.

**Cause** (read, and the message agrees). On `StaleReference`, `proof_refused` (crates/wallet/machine/src/machine/device.rs:240) sets `chain.slowest_proof` to the time since the proof began, sleep included. Nothing else writes that field. The device then starts no proof while the window is shorter, so it never measures again. A wallet that serves, watches or listens keeps that state until it restarts.

A pause during a read does the same for a while, through `round_trip.observe` (work.rs:191). The message is then "this device needs 0 s for a proof and has 7 s" (seen twice).

**Wrong guesses.** With the pool down throughout the pause it showed in only 1 of 7 runs, probably because blocks had stretched and the proof was still in time.

**Fix.** Measure a proof by its thread's CPU time, or let `slowest_proof` decay with time and at each commit. Leave out of the round trip a sample that spans a pause.
