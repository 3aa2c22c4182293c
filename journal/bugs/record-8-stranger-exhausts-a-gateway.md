# A stranger with no key could exhaust a gateway

**Partly open.**

## Found by

A model that read the record.

## How it showed, and the fixes

| Before | Now |
|---|---|
| One address could take every connection | In the last 64th of a port's places, a newcomer ends the newest connection of the address that has the most ([places.rs](../../crates/net/node/src/places.rs)). An IPv6 /64 is one address |
| One address could take all of a port's memory, which left others 32 KiB each | It may hold as much as it leaves free |
| Each forged datagram address had its own allowance for bad witnesses | All datagrams also share one. Past it they are `OVERLOADED`, which sends phones to a session |
| Each new connection had a new allowance for bad witnesses | All connections also share one. Past it, a connection is refused for 2 s at its first bad job, and loses its unchecked ones. One that sends none notices nothing |
| New connections took as much of a busy gateway's cores as its payments did | They are [rationed while cores are short](../short-of-cores.md) |
| One note woke all of a mailbox's listeners in one step | It wakes 1,024. The rest are marked, and the sweep serves 32,768 in a tick |

The cause of each was a limit for one connection, or for an address that costs nothing.

## Ruled out

A fixed limit for an address would refuse the phones behind one carrier's address, and the benchmarks, while the gateway had room.

## What remains

A new connection still has its first bad witnesses judged, and its own allowance for calls. Nothing tells its first call from a new phone's until a prover has opened it, so refusing one refuses both. Keeping allowances by address would let one stranger shut out every phone that shares its address. Only a price for a connection, such as a login or a puzzle, would mend that, and that is a new feature. Forged datagrams can still send phones to sessions, which is what that shared allowance is for.

## Tests

`one_address_may_have_nearly_all_places_until_others_want_their_share` in places.rs; `streams_that_bring_nothing_are_bounded_and_one_address_gets_half_of_a_port` in [bounds.rs](../../crates/net/api/tests/bounds.rs); the datagrams' half of gateway-12's test; `a_crowd_at_one_mailbox_is_woken_in_steps_and_misses_no_note` in [listening.rs](../../crates/gateway/machine/tests/rules/listening.rs). `new_connections_do_not_renew_the_allowance_for_bad_witnesses` in [strangers.rs](../../crates/gateway/machine/tests/rules/strangers.rs). Each of those that are named here was seen to fail with its fix taken out.

What remains is `a_connection_for_each_bad_witness_does_not_pass_the_allowance`, which is expected to fail.

## Cost

One address gets 63 of every 64 places, and 512 MiB of a port's memory. A connection takes a lock as it opens and closes, and one more atomic check for each read and write. None of that was measured. While strangers use up the shared allowance, a back end that sends one bad job is refused for 2 s. Listeners past a mailbox's first 1,024 hear up to 100 ms later, or some seconds on a gateway with millions.
