# gorse-2: going back to 0.5.0 after a move of the store reads every disk as lost (open)

**Found by** a model that tested the fixes to resumes and the operator's commands. Its report comes first.

**Rank 2** (stops payments until a resume; it needs a rare order of steps). On 0774a283. **New in b479bb86:** from 9177c209 the same steps serve.

**Promise.** maintenance.md, step 2 of the upgrade: "You can still go back after this step."

**Steps.** A network of 0.5.0 gets the new program, without `--finish`. Its store, which holds the notary, is moved, and the old place is gone, as after `mv`. The replicas serve, with the alarm that the former notary cannot be retired. All nodes are stopped, and started with 0.5.0.

**Seen** (2 of 2 runs). No replica is ready: "too many replicas have restored, old or empty disks, so committed blocks may be lost ... run `tally backup resume`". No disk was lost. The control, which leaves the old store there to be retired, serves. Going back one replica at a time (`--in-turn`) also served, in 1 run.

**Cause** (read). A replica adds the new place to `later_notaries` with its first tip there, so in the first move already, and not only in a second as the journal says. `Record::encode` then appends that list to `data/recovery`. 0.5.0 cannot decode the file, and a damaged record counts as a lost disk. It lasts until the former place is retired.

**Fix.** Keep the list in a file of its own, which 0.5.0 ignores.

## What became of it

There was no time for a fix. The change that caused it stays, since a second move could otherwise leave a notary live. [The known issues](../../docs/known-issues.md) lead to its test.
