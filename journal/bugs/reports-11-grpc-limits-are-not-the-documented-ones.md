# A gRPC connection was held to 1,024 calls, and closed when 30 timed out

## Found by

A model that tried other systems' public bug reports on this one.

## How it showed

With 1,030 subscriptions open, a further call hung. After a pause of the gateway in which 30 calls reached their deadline, it sent `GOAWAY too_many_resets`.

## Cause

The public port allowed 1,024 streams, which HTTP/2 clients meet by queueing, and kept h2's default of 20 streams that are reset before they are accepted.

## Fix

Both limits are 1,024 above the documented 65,536 calls, so that one more call is refused and not queued.

Raising them alone would have let a stranger hold 64 times as many streams that bring no call, and so count against nothing. Each open stream now counts as 4 KiB of its port's memory, and its headers are dropped once read ([connection.rs](../../crates/net/api/src/serve/connection.rs)). That size is an estimate.

## Test

`a_grpc_connection_carries_thousands_of_calls_after_many_were_cancelled_at_once` in [links.rs](../../crates/net/node/tests/links.rs), and `streams_that_bring_nothing_are_bounded_and_one_address_gets_half_of_a_port` in [bounds.rs](../../crates/net/api/tests/bounds.rs). The first was seen to fail with the old limits put back.

## Cost

On a port whose memory is used up, a gRPC connection gets 8 calls at once.
