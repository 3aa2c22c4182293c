# Two documented refusals never arrived

## Found by

A model that tested the gateway and the pool.

## How it showed

A message over 8 MiB ended a TLS session with no `TOO_LARGE`, so a client took it for a network fault. An unknown unary call got `UNIMPLEMENTED`, which no retry policy takes to another gateway.

## Cause

`serve_session` returned its refusal to a caller that dropped it. The same held for `MALFORMED` and `OVERLOADED`.

## Fix

[session.rs](../../crates/net/api/src/serve/session.rs) withdraws the calls under way, writes the replies that are ready and then the refusal with id 0, and closes its side. It discards what still comes for up to 2 s, because a socket that closes with bytes unread is reset. An unknown method gets the same refusal as an unknown call on a session.

## Test

`a_message_that_cannot_be_read_is_refused_before_its_session_ends` and `a_unary_call_of_a_later_release_is_unavailable` in [bounds.rs](../../crates/net/api/tests/bounds.rs). The first was seen to fail with its fix taken out. The test of internal ports knew an admitted caller by `UNIMPLEMENTED`, and now also by this refusal.

## Cost

A session that is refused keeps its place for up to 2 s more.
