# cobalt-5: a move in which every replica is emptied retires no notary (open)

**Found by** a model that tested the notary and resumes, by reading. It was then shown on real processes.

**How it showed.** Each replica in turn got a snapshot, and started empty with the new store. No alarm remained. 500 were paid in block 139, every machine was rolled back, and the same 500 were paid again in block 122. If the replicas kept their data in the move, nobody was served.

**Cause.** A replica knows its former notary only from a record in its `data/`. One that is emptied or restored has none, so nobody retires the old place, and the snapshots believe it. Only the emptying was run.

**Fix.** None was tried, for lack of time. `set-store` knows the former place, and could name it in each `node.toml`, or a replica could learn it from its peers. Until then the manual says to delete the old objects.

**Test.** The known issue's case.
