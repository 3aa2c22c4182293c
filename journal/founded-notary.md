# A notary that is founded once, and compared for good

## The problem

[The notary](notary.md) was built to stop a second spend after a rollback. Models that tested 0.5.0 still spent twice, with no alarm, in seven ways: a [slow store](bugs/rescue-6-a-slow-notary-misses-many-seconds-and-money-is-spent-twice.md), a [bare mount point](bugs/rescue-7-a-bare-mount-point-passes-for-the-notary-and-money-is-spent-twice.md), a moved store, an unshared one, S3's 409, snapshots of 0.4.0, and [an outage](bugs/caveat-3-rollback-is-served-though-running-nodes-saw-later-blocks.md).
The causes were few. Replicas made a notary of any empty place. They judged once, at their start. Health meant only that no call had failed. And there was no second witness.

## Which place is the notary

| Option | Why not |
|---|---|
| A random id in the notary and in each disk's record | An empty or restored disk has none, and it needs a new format |
| The store's mark, as in 0.5.0 | It belongs to one data folder. A folder that had marked a bare mount then refused the real notary |
| A replica may found one after its settings change | The new place may be a bare mount point too |
| Only a first start or the operator writes the first claim | Chosen. No format changes, and a place with no claim takes no write, so it stays empty |

The price is one command after a real loss. A notary that was rolled back still has its claim, and is filled again unasked.

## When a block is lost, and not just late

A tip or a shown header may be higher than a replica's ledger because the replica is behind, or because its history is another.

| Option | Why not |
|---|---|
| Compare dates, as 0.4.0 did | A wrong date feigned an outage ([served-1](bugs/served-1-stray-gateway-holds-production-later.md)) |
| Wait until the ledger reaches that height | After a rollback of a day, it would serve for a day |
| Ask the peers how high they are | What they publish lags what they have attested, so it needs a margin |
| The leader commits a lower block that it closed after hearing of that one | Chosen. It needs no clock or margin, and takes one block |

Followers that doubt a block stop when a peer of their own term has. A drill has its own keys, so its headers prove nothing to production.
One rule now judges the notary's tips and the gateways' headers. The witness is about 90 lines, where 0.4.0 had about 700.

## What no design removes

A rollback that takes along the notary and every gateway and dispatcher, or blocks that none of them saw.

## What the first whole run of CI showed

- `tally bench` starts replicas from a made-up checkpoint, so none of them founded the notary. The benchmark now does.
- `an_older_network_with_no_shared_store…` saw a rollback served. There each replica has a notary of its own, and a follower wrote to it only at its visits. By reading, two had written nothing since the snapshot. Such a replica now writes every second.
  The test waited for one replica's notary, and now waits for all three. Nobody but its author has read that change.
- `killing_every_process_at_once_loses_no_receipted_payment` failed its audit once, in an invalid run at a load of over 200. Its report was not kept, so we only suppose that it was blackout-1. Six more runs of that workload had clean audits.
