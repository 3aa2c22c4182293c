# A lease for each gateway's batches

Gateways no longer rely on this: see [the evidence for "accepted"](accepted-on-evidence.md).

## The problem

Gateways stop waiting for one that has vanished, and then say `accepted` again. A claim that it had just sent could land when the cut healed, and take the nonce of such a payment
([client-2](bugs/client-2-accepted-payment-loses-to-its-own-claim.md)). The claim can be in three places, and each needs its own rule.

| Where the claim is | Rule |
|---|---|
| In the network, or in a replica's socket | The replica refuses a batch if the gateway's calls to its roster have paused for over 1.25 s since the stream was opened |
| In the log, in a block that the peers have not seen | Peers wait until the second block after the lease has lapsed |
| In the gateway's list of unstored batches, which it offers again on every new stream | When the gateway finds that it may have missed holds, it drops those batches, and their jobs go through the rules again |

## The options

None but the last was built, so the figures are from the constants.

| Option | Why not |
|---|---|
| Wrap each batch of claims with an expiry, and leave it out of a block whose clock is past that | Peers may stop waiting 1 s after a cut, so a batch could live for less than that. Blocks stretch to 1 s in a surge, so sound batches would expire. It also changes the log's format, and so cannot start until every replica is upgraded |
| The same expiry, checked by the leader as it takes the batch | It needs no new format. But a batch that queues behind others on a narrow link for that long expires, and so does its next copy |
| A lease that the gateway's calls to the roster renew | Chosen |

What peers act on is the gateway's silence, and not a batch's age. The lease goes by the same calls that they do, which travel on a connection of their own. So a large batch may take as long as it needs.
No message changes, and the first rule covers gateways of 675d7b9a too.

## What the first plan missed

- It had only the first and third rules. But with blocks of 1 s, a claim that the leader took at the moment of the cut shows after the peers have stopped waiting.
- A gateway noticed that it was cut off only when blocks had been missing for 1.25 s, and its peers can stop waiting after 1 s. It now goes by its own lease as well.
- Calls to the roster were half a second apart plus a round trip. They are now timed from each call's start, so that distance does not shorten the lease.

## Cost and limit

A replica that stands still for over 0.75 s may end its gateways' streams, which then open again and repeat their unstored batches.
After a gateway is lost in a surge, `accepted` waits for up to 3.25 s in place of 1.5 s, since blocks are long then.
If the ledger also stalls for over 2 s, peers stop waiting for blocks, since otherwise nobody would hear `accepted` for a whole outage. A claim in the stalled block can then still win.

## Tests

The last three in [rivals.rs](../crates/gateway/machine/tests/rules/rivals.rs), in virtual time, with the cut at 30 combinations of start and length.
`timed_a_batch_that_comes_after_its_gateways_lease_has_lapsed_is_refused` in [offers.rs](../crates/cli/tests/end_to_end/replicas/offers.rs) runs real replicas, through the leader and through a follower.
