# One word, one meaning

A review found words with three or four meanings each, and private words where the field has its own. Older entries of this journal use the former names, so this table is their key.

| Former name | Where | Now |
|---|---|---|
| `accepted`, of a block's verdicts | `BlockSummary` and the feed's summary | `committed`. "Accepted" is only a gateway's promise |
| A witness of a rollback, or of an order | Gateways, dispatchers and the restore | An **observer**. A witness is only a proof's input |
| The line, `LineNeed` | The dispatcher | The **promised queue**, `PromisedNeed`. A line is only that of tickets |
| `Line` | The gateway's reads; the gate | `ReadQueue`; `Bucket` |
| `Lane` | The pool's link; the wallet | `LinkKind`; `Topic`. A lane is only CI's |
| `Chain` | The gateway; the dispatcher; the wallet; a node | `ChainView`; `References`; `AttemptChain`; `ChainLabel` |
| `Budget` | The gateway; the replica; the client; the wallet | `RateLimit`; `ReadLimit`; `RetryBudget`; `CapRoom` |
| `Roster` | The scaler | `FleetRecord` |
| `Footing`, `Strain`, `Cutter`, `Hush` | | `Ancestry`, `BusyPeriod`, `Slicer`, `Backoff` |

`Grip`, `Sounding`, `Sleeper`, `Unseen`, and the other meanings of "hold" and "journal", went with the links between gateways.

## What keeps its name

Whatever a released program reads: the fields called `accepted` in the protocol's messages, the services `Witness` and `Roster`, the file `witnessed-orders`, and the words "not yet witnessed", which scripts look for.
The consensus crate's `Roster` is a message of its stored log. Once the upgrade from 0.6.0 is gone, it is the only one.
