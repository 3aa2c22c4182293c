# nettle-2: a witness's lost revocation ends the new holder of a name

**Found by** a model that tested the operator's tools. It is open. It came with the witnesses that keep orders, without which the revocation itself would be lost.

**How it showed.** A prover was issued and revoked. Those blocks and the store were lost while one dispatcher was down. After a forced resume, an older copy of the folder issued a prover, which got the same name. The dispatcher returned, the leader reinstated its copy of the revocation, and the new and only prover was revoked. If the dispatcher was up all along, the next `issue prover` fails instead.

**Cause.** A witness keeps the dismissal of a name, and not the order that gave the name. The register applies a dismissal to every key of that name, also to one that came later. The next name is chosen without looking at dismissed ones.

**Options, none built.** Skipping dismissed names mends only the second way. The first needs a reinstated dismissal to spare keys that were registered after it. That changes a verdict of the ledger, so it must wait for a least release, and there was no time to test that. Issuing another prover ends the stop.

**Test.** Its script in `tests/known-issues` is expected to fail.
