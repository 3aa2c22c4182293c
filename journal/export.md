# The ledger as lines of JSON

## The problem

An operator had only `tally block`, one process for each block, so a day's blocks would have taken about 11 hours. And support saw only `exists false` for an address with 200 top-ups waiting.

## The export

`tally notices` already followed checked blocks from a cursor, and stopped at a loss. That part became `following.rs`, which both use. It now also checks that each block names the one before, and it decodes and prints sixteen blocks at once.

| Question | Chosen | Why not the other |
|---|---|---|
| A line for each block, or for each transaction | Each transaction, and then the block's line with the cursor | A block of the spike would be one line of 9 MB |
| From gateways, or from a replica's files | Gateways | Files would be quicker, but need a replica's machine and trust its disk |
| After a loss of blocks | Stop, and refuse lost cursors | The program cannot know what the reader has kept, so it cannot say how far to go back |

**A mistake that a test found.** The block's line first had `attested_by`, as `tally block` has. Two exports of one block then differed, since any majority may attest it.

## What was sent to an address

A mailbox can be read only forward, a thousand positions to a call. Counting a merchant's would take thousands of calls, so the count stops at 10,000, and the latest notes are found by bisection. That takes under 700 calls wherever they lie among 20 billion positions.

A void and a change of keys both move nothing, and the ledger cannot tell them apart. The label says so. Calling every such transaction a void would have hidden a thief's rotation from support.
