# teller-2: After a change of rulebook, a device that proves for itself waits for the pool, even if the pool is down (open)

**Found by** a model that tested the clients and connectors. This is its report. No fix has been tried, and [the known issues](../../docs/known-issues.md) lead to its test.

**Rank** 3. **Takes** any `tier base` since the wallet last read the rulebook, and a pool that is down or has a long queue.

**Promise.** L23, "a change of rulebook delays no payment", and W23, "With `--device-key` the device proves when the pool is slower".

**Steps.**
1. Issue a device key, and kill the prover. `pay --device-key K --on-device` commits.
2. Run `tally tier base --balance-cap 1000000000000`, which binds nobody.
3. Pay again in the same way.

**Expected** a receipt within a second. **Got** "this device's proof was refused (BadProof), so the pool makes it", and `unknown` after 30 s.

3 of 3 runs. The control, with no new rulebook, commits in 0.7 s. A new process proves again, since the rulebook has been saved. By reading, `serve` or an app stays so until the pool commits one of its transactions. With the pool up, the witness of an `--on-device` user goes to the pool for no need, and it says so.

**Cause** (read). `attempt_refused` (crates/wallet/machine/src/machine/attempt.rs) fetches the new rulebook, but `proof_refused` (device.rs:242) has set `chain.device_refused`. Only a commit clears that (chain.rs:309), and until then `proof_time()` is `None`, so `consider_device` never takes the job back. The wallet asks for the rulebook after a refusal, so each proving device meets this at its first payment after each change.

**Wrong guesses.** I expected the flag to last for the life of the process. The next commit clears it.

**Fix.** When `rulebook_answer` brings another rulebook, clear `device_refused` and build the attempt again. Under `--on-device`, ask the pool only once the rulebook has turned out to be the same.
