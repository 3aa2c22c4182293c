# A refusal needs a current read

## The problem

An end-to-end test failed now and then: a `serve` answered `over_limit`, just after another device had a receipt for a higher limit.

Our first guess was that the wallet refused without looking. It did look, with a read that it sent after the order came. But a replica may answer from a tip that is 1.5 s old, and `min_height` covers only what this device has seen.
That is harmless before an attempt, which the ledger judges. A refusal has no such judge. The same held for an overdraft just after a payment had come, for `not_found` just after a hold was made, and for a proposal just after a new policy.

## Options

| Option | A refusal takes | Why not |
|---|---|---|
| Wait out the 1.5 s, and read again | 1.5 s | It stalls the wallet's other payments as long. It is what happens with servers of 0.4.0 |
| Wait for two more blocks | 0.25 s | A server that lags steadily shows new blocks too |
| Compare the header's time with the device's | One read | Nothing else trusts that clock |
| Let a transaction decide | A proof | A role at its daily count can make none |
| A flag that makes the replica hold the read until it has heard a majority | One read, and up to 100 ms | It changes the call through every gateway, and an old one would drop the flag in silence |
| **An account proof states its age** | Two reads, about 100 ms apart | Chosen |

Each replica already asks its peers for their heights every 100 ms, and a mirror borrows that lease, so the age costs one subtraction and two or three bytes. A wallet reads again until the time of its question, less the age, is past its doubt.
It then reads the mailbox and the rulebook at that height. Orders that wait together share one such round, and a payment that is not refused makes no more calls than before.

`currency.rs` in the wallet machine's tests serves a wallet from a block that is as old as it may be, with and without the age.
