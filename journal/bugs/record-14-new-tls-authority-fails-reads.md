# Replacing the TLS authority failed a second of reads

## Found by

A model that read the record ([charters.md](../charters.md)).

## How it showed

At `credential replace tls-authority --finish`, 2,100 to 2,500 of the benchmark's reads failed.

## Cause

A back end keeps a session to every gateway, each opened under the old certificate. When it heard of the charter it ended them all, and counted each as a failure of its gateway. So a call under way had nowhere left to go.

## Fix

A session that a new charter ends is no failure. The link dials again at once, and sends its calls again ([link/mod.rs](../../crates/net/client/src/machine/link/mod.rs)). If the gateway has no new certificate, that handshake fails as before.

## Wrong guess

The record blamed the connections between servers, and proposed to close those as each node takes up its certificate. They do all close at once, but a gateway holds its reads until a replica answers. With only the client changed, the case that showed the bug on real processes passed.

## Test

`calls_under_way_outlive_the_authority_of_their_session` in [charters.rs](../../crates/net/client/tests/links/charters.rs). With the fix taken out it fails: the call ends `UNAVAILABLE`, as "the other side's certificate is no longer trusted".

## Cost

Those calls wait for one handshake.
