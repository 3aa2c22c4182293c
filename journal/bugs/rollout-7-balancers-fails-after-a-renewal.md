# rollout-7: `tally balancers` fails after a renewal

**Found by** a model that tested upgrades and credentials.

**How it showed.** It stopped half-way, at a gateway whose folder held only renewed files.

**Cause.** It loaded each gateway's whole folder, only to learn a path.

**Fix.** It writes the key without loading the folder.

**Test.** `a_zones_former_key_is_not_handed_out` begins with such folders.

**Cost.** None.
