# gorse-2: going back to 0.5.0 after a move of the store reads every disk as lost

**Found by** a model that tested the fixes to resumes and the operator's commands. Its report comes first.

**Rank 2** (stops payments until a resume; it needs a rare order of steps). On 0774a283. **New in b479bb86:** from 9177c209 the same steps serve.

**Promise.** maintenance.md, step 2 of the upgrade: "You can still go back after this step."

**Steps.** A network of 0.5.0 gets the new program, without `--finish`. Its store, which holds the notary, is moved, and the old place is gone, as after `mv`. The replicas serve, with the alarm that the former notary cannot be retired. All nodes are stopped, and started with 0.5.0.

**Seen** (2 of 2 runs). No replica is ready: "too many replicas have restored, old or empty disks, so committed blocks may be lost ... run `tally backup resume`". No disk was lost. The control, which leaves the old store there to be retired, serves. Going back one replica at a time (`--in-turn`) also served, in 1 run.

**Cause** (read). A replica adds the new place to `later_notaries` with its first tip there, so in the first move already, and not only in a second as the journal says. `Record::encode` then appends that list to `data/recovery`. 0.5.0 cannot decode the file, and a damaged record counts as a lost disk. It lasts until the former place is retired.

**Fix.** Keep the list in a file of its own, which 0.5.0 ignores.

## What became of it

The list is now `data/notaries`, and `data/recovery` has the form of 0.5.0 again. The file names the first place too, since 0.5.0 overwrites that in the record. It is written before the record and deleted after it, so a kill leaves at worst a place that is retired twice.

**Test.** `a_former_notary_that_is_not_mounted_is_an_alarm_until_it_is_retired_or_gone` now reads the record alone. The steps above failed before the fix, and served after it.

**Cost.** One more small file is written with the record while a former notary is not retired.
