# Fewer batches in a large fleet

Each batch costs a signature, a log entry and a grant at every replica. A gateway halved the gap between batches as a block's last call came nearer, down to 2 ms, so their number grew with the fleet and their size fell.

I expected 12 a block from each gateway. That is so only beside the leader. After its last call a gateway went on every 2 ms until it heard of the close, which takes a round trip.
With proofs always waiting, one that is 70 ms away sent 43.

## The choice

The leader's grant now says how many gateways offer to it. From 9 gateways to 18 the gaps shrink ever faster, and after the last call a gateway aims at the next block's.

| Option | Verdict |
|---|---|
| A least gap that grows with the fleet, 54 ms for 54 | Not built. Every gateway's last batch would hold half a block, and all would reach the leader in the 4 ms before its close |
| One long gap, and then a short one | Not built. Four fifths of a block would be stored in its last 20 ms |
| **Gaps of at most 60 ms, each leaving a sixth of the time** | Built. The last batch holds at most 10 ms of proofs |

Batches a block from one gateway, with proofs always waiting, by the test in `offers/cadence.rs`. Up to eight gateways send as every gateway did before.

| Round trip to the leader | Up to 8 gateways | 12 | 18 or more |
|---|---|---|---|
| 1 ms | 10 | 5 | 4 |
| 30 ms | 24 | 6 | 4 |
| 70 ms | 43 | 8 | 4 |

In every case a batch leaves within 2 ms of the last call, so no more proofs miss their block. Beyond 18 gateways the total still grows, since each needs a batch in each block.

**Not measured:** the wait and the replicas' CPU on a real fleet. A large fleet no longer tries for a block that closes late, and a late timer now costs 10 ms of proofs their block, where it cost 2.

Since replicas [judge an open block](open-blocks.md), a large fleet's gaps leave a quarter of the time and are at most 50 ms. That is still four batches a block.
