# Backups that restore the real chain

Trials of 447d41e found that `backup check` could say "whole" of a backup that would lose committed payments. The causes were four
assumptions: a later loss means the real chain, what was uploaded stays, a lost disk knows that it is lost, and every header can record a loss.

## Drills

A drill is a restore and a resume, so nothing inside it tells it from a disaster. Its backups outranked production's, and each live replica then pruned its own newest.

| Option | Against |
|---|---|
| A `--drill` flag, or read-only keys | Safe only if remembered |
| Take the chain that was written last | A drill that outlives production wins |
| Take the later chain unless the earlier one went on after it began | Production may die before its next backup |
| **Chains are equals. Running peers say which is real, or else the operator does** | After any resume, a restore of every disk needs `--chain` |

We built only the last. A replica now prunes only its own chain, and keeps its pieces in a folder of that chain's.
Reading the code for siblings found a worse one: a drill uploaded its shorter copy of a segment that production was still writing, under the same name, and
could have cut it after production dropped its own. A short piece's name now holds its length, so a name has only one possible content.
That also let growing segments go straight to `segments/`, where they had been uploaded twice.

## What a check reads

A list of segments with their sizes would find deletions cheaply, but not a flipped bit, and old backups have no such list. So a check does what a restored replica
does: it follows the catalog to every block, by the checksums and the parent hashes. It also checks each checkpoint file's own checksum, since a file that was damaged before
it was saved has a perfect hash. A backup of 481 blocks at the evening peak took 0.6 s, from the page cache. Years of blocks would take days, hence `--sample`, which never says "whole".

Replicas read a little of the store again before each backup. Our first search around a damaged block stopped at the first sound one, and so at any empty block.
A test caught that once. Mending unasked also showed that a repair's segments stayed open, and so on the disk, until a restart.

## Disks that went back

Emptied or rolled-back disks all agree with each other, so the witness must be elsewhere. We rejected inode numbers and birth times: a volume's snapshot keeps them, and an honest move changes them.
The witnesses are a file beside `data/`, and the heights in the backups' names. A replica compares once, when its log has caught up, and writes the verdict as a loss that waits for `resume`.
Comparing continuously would not do, as empty blocks soon pass the lost height.

**Not covered:** a snapshot of everything at once, the folder and its store included, or one that is newer than the last backup. The rule is not model-checked.

A version 1 header cannot record a loss. Keeping it in the ledger's state would have changed what replicas of two releases compute, so `resume` orders the upgrade too, and replicas stay held until a header shows the loss.

## The default store

[The first design](object-store.md) left it off, as a store on the replica's disk had raised the p99 to seconds. Those runs had tiny segments and a checkpoint every 3 s, on a busy machine.
It is now on for new networks, and on a shared disk rests three times as long as each write took. We did not measure that rest alone. Hard links would have cost no writes, but damage to one copy would be damage to both.

`tally bench workloads/evening-peak.toml --scale-time 0.28 --set give_up_s=8` at f9c0b16, with three replicas on one disk of a quiet machine with 32 cores, seeds 811 to 813. The rows did not alternate. Every run was valid, with a clean audit.

| Store | Transactions/s | Ordinary p99, ms | Worst 10 s | Longest stall |
|---|---|---|---|---|
| None | 17,331; 17,314; 17,287 | 518; 514; 514 | 525; 519; 521 | 64; 85; 71 |
| The default | 17,334; 17,316; 17,315 | 520; 515; 513 | 526; 522; 522 | 93; 102; 29 |
| The same with `local_bytes` of 100 MB and a checkpoint every 20 s | 17,357 | 514 | 522 | 85 |

In the last row a replica's data ended at 439 MB, checkpoints included, against 737, and its CPU rose from about 92 to 124 µs a transaction among the three. In a smaller local run the store's threads took 3% of the replicas' CPU.
The first attempt at these runs found that a folder named with `..` could not open its store.
We have not measured the store under a flood, on a slow disk, or against Amazon.

## Old outcomes

An outcome walks back up to 31 blocks, and each step fetched several windows of 256 KiB: 6.5 MB a call was reported. A step needs only the block's index, if it counts the account's rows in place of reading nonces.
That can be wrong when two ids start alike, so the end is verified, and the careful walk remains as the fallback. A small record now comes whole in one call, the blocks passed are remembered, and 64 threads wait in place of 16.
More landmarks would shorten the walk too, but cost every transaction and help no stored block, so we did not build that.

With MinIO behind a 20 ms delay, blocks of 1,000 transactions and a cold cache, in three runs on a busy machine, the longest walk took 36 or 37 calls, 1.6 MB and 0.9 s.
930 outcomes of 30 accounts, asked at once, were all answered in 1.3 to 1.6 s, for 91 KB each. No rebuild ran meanwhile, and we have no figure for 447d41e by this method.
Our first measurement showed 4 calls, because the replica's own reading of the store had warmed the cache.

## One format

`backup save` now writes the store's layout through the store's code, and so can take along the segments that had left the disk. Its first format is only decoded into the same manifest.
Segments of a replica that was wiped stay in the store for ever.
