# cobalt-2: a rollback in the middle of a move of the store is served for a moment (open)

**Found by** a model that tested the fixes to resumes and the operator's commands. This is its report. No fix has been tried, and [the known issues](../../docs/known-issues.md) lead to its test.

**Rank 1** (a wrong answer; I saw no second payment commit). On eb5e6ec3. **New:** 0.5.0 serves nobody in the same steps (`--old`, 1 run).

**Promise.** recovery.md: the network serves nobody when "the disks were rolled back to snapshots, and the notary ... knows of a later block". B5, R2.

**Steps.** Move the store by backups.md. replica-0 has moved, and has retired the old notary. It then dies (a minority). Every machine gets a snapshot. A payment of 500 commits, and the other two write its block to the old notary, with no alarm. All machines are rolled back and started.

**Seen** (ready replicas in 4 of 4 runs that looked for them, the old balance in 2 of 2). The replicas become ready and make new blocks, for 0.3 to 2.3 s in the one run whose logs I read. A second device of the payer read `balance 500` at height 100, after the 500 were confirmed paid in block 110. Then they stop as diverged. Their new blocks have reached the new notary, so by recovery.md the later disks can no longer go on without a resume (not run).
**Control** (no move): nobody is ever ready.

**Cause** (read). `Notary::head` fails for a retired place, and so drops its tips, though it "still takes writes, from the replicas that have yet to move". Those replicas then take replica-0's reading of the new place through `read_through_peers`, and are cleared. Only their first `visit` finds the later tip. While the leader has not moved, the new place gets a tip only every 10 s, so by reading a short rollback needs no dead replica.

**Fix.** A retired place must not clear a disk, but its tip should still be a floor: have a replica that reads `retired` keep that tip, and take the later of it and the peer's reading.
