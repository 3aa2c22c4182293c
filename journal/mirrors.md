# Mirrors

## The problem

The voters answered every read and fed every gateway. At 300,000 reads a second beside the evening peak, reads took over half of the replicas' CPU. At a country's size, a region's only replica would send a calculated 325 MB/s, and more replicas make commits no cheaper.

## The choices

Only the chosen options were built. The others were turned down on paper.

| Question | Chosen | Turned down |
|---|---|---|
| How it gets blocks | A stream of attested blocks from any replica, judged again | A Raft learner. It loads the leader's link, changes the log's members, and holds entries that may never commit |
| How it knows that it is fresh | It borrows the rest of one serving replica's lease, on a header's hash | Polling a majority for what it has signed. That repeats the rules for changing members, holds and the notary, and heights alone cannot tell two histories apart |
| Its feed | The replica's summaries, passed on as they come | Its own summaries, which save a stream but put a second judging of each block before every receipt |
| After a loss of blocks | It deletes everything | Cutting back to the last common block, as a replica must |
| How gateways find it | The register, which the feed carries | The charter, which wallets would have to follow, or `node.toml`, which needs restarts |
| A wallet's check of its mailbox | Even mirrors list notes, and odd ones list positions | All checks at the replicas, which would leave them two reads of every three in a sync |
| Old blocks | Deleted past a budget, with the mailbox index kept | A store for each mirror, with keys and copies of what the replicas hold already |

Two traps showed up in the design:

- A lease on an *ancestor* of the mirror's tip looks valid, since the hashes agree. But that is just what replicas serve after a rollback. So a lease counts only at or above the height that the mirror had when it asked.
- At 200 million accounts, a checkpoint would be out of date by more than the threshold for taking one by the time it has loaded. So a mirror takes no second one until it has served.

## Measured

On one AMD EPYC of 32 threads, with timer proofs, three runs each in turn.

The evening peak for 18 s, with four gateways, no burst and `reads_per_payment = 30`. Every run was valid, with a clean audit and no failed read. The extra reads are of accounts.

| | No mirrors | Two mirrors |
|---|---|---|
| Reads/s, beside about 16,700 transactions/s | 300,000 | 300,000 |
| Ordinary p99, ms | 520, 511, 514 | 515, 515, 514 |
| Three replicas' CPU, s | 54.3, 46.0, 46.5 | 24.1, 21.2, 20.4 |
| Mirrors' CPU, s | | 33.7, 33.1, 32.6 |

We expected the replicas to suffer at this rate, and they did not. With cores to spare, mirrors shorten no wait, and the two roles together take about a sixth more CPU. What mirrors buy is that the voters' work falls by over half. The extra hop in the feed cost nothing that shows on loopback.

`lab/bench/examples/mirror_reads.rs` reads 3 million accounts straight from the mirrors of an idle network for 3 s, and checks every proof. Each mirror has two hardware threads.

| Mirrors | Thousands of reads/s | µs of CPU a read |
|---|---|---|
| 1 | 271, 262, 264 | 3.7 to 4.0 |
| 2 | 510, 485, 514 | 4.0 to 4.3 |
| 4 | 927, 900, 934 | 4.2 to 4.4 |

Each doubling gave 1.8 to 1.95 times the reads. Each mirror used only one of its two threads, probably because its sessions stayed on the home thread, so there is more to gain in one process.

Not measured: separate machines, 170,000 transactions/s, mailbox reads, and a mirror of 200 million accounts.

## The snapshot of accounts

A gateway already paid while its snapshot loaded, but a broken stream began again, and its replica kept one old state alive throughout. Rows merge by the highest nonce, so pages need no common height. Each now comes from the newest tip, in order of id, and the last row is the place to resume from. That works against a replica of 675d7b9a too, which ignores the place.
The gateway rests after each page for three times as long as the page took, and has 4,096 tables in place of 256, so that none grows for long. Neither was timed.
