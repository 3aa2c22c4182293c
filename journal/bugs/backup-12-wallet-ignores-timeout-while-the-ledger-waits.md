# Commands ignored `--timeout` while the replicas were down

## Found by

A model that tested backups and restores.

## How it showed

With the gateways up, `balance`, `history`, `claim` and `pay` still waited after a minute.

## Cause

The gateways hold each call and answer pings, and the client keeps passing the call between them. So the wallet saw neither a refusal nor silence.

## Fix

A wallet whose callers have heard nothing from the ledger [asks for the newest block](../../crates/wallet/store/src/shell/pulse.rs), shortly before their time-out. If that has no answer either, they stop waiting.

## Tried and wrong guesses

- Ending a call once every gateway had refused it changed nothing that could be seen: the reads still heard no refusal in a minute. That was taken out again.
- Counting from the last answer to any call would end a long page on a slow link, and a payment that waits in the pool. It would also never end a payment that a gateway goes on calling accepted.

## Test

`commands_stop_waiting_while_the_replicas_are_down` in [waits.rs](../../crates/cli/tests/end_to_end/wallets/waits.rs) failed before the fix.

## Cost

One small read for each 19 s of waiting, at the usual time-out. This outage takes at least 13 s to notice, so that a short time-out survives one gateway that is cut off, and 131 s more while a call is being sent that could fill a slow link.
