# caveat-24: after `replicas add`, two keys of five forge a receipt, and `status` says that all is well

**Found by** a model that tested the manual's caveats.

**How it showed.** With five replicas voting, the keys of two of the first three signed a receipt that passed an offline check. Nothing recalled the `publish` that ends their majority.

**Cause.** The old set of keys must prove blocks until the newcomers run, which is after `replicas add` has returned. No check counted the change as unfinished.

**Fix.** `status` fails while the charter lets a minority of the replicas prove a new header, with the keys that they no longer hold. That also covers a removal, a replacement or a `publish` that was cut off between its two charters.
With the operator's folder, `status --wait` takes the last step itself, so a script that adds, starts and waits still works.

**Tried and wrong guesses.** Neither of these was built. `replicas add` cannot wait for the newcomers, since they are started from the folders that it writes. Ending the old set in its first charter would need all three old replicas for every block until then.

**What remains.** The window between the addition and that step, in which `status` fails. A `client.json` from before it takes the old set offline for ever.

**Test.** `the_status_passes_only_once_two_keys_of_five_prove_nothing` in [unfinished.rs](../../crates/cli/tests/end_to_end/key_changes/unfinished.rs).

**Cost.** With a monitor's folder, `status` fails on a network that never took the step, until `publish` has run.
