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
| One note woke all of a mailbox's listeners in one step | It wakes 1,024. The rest are marked, and the sweep serves 32,768 in a tick |

The cause of each was a limit for one connection, or for an address that costs nothing.

## Ruled out

A fixed limit for an address would refuse the phones behind one carrier's address, and the benchmarks, while the gateway had room.

## What remains

Allowances for bad witnesses and for calls are each connection's, so more connections get more. Keeping them by address would let one stranger shut out every phone that shares its address, with no other way in. Forged datagrams can still send phones to sessions, which is what that shared allowance is for.

## Tests

The tests in places.rs; `streams_that_bring_nothing_are_bounded_and_one_address_gets_half_of_a_port` in [bounds.rs](../../crates/net/api/tests/bounds.rs); the datagrams' half of gateway-12's test; `a_crowd_at_one_mailbox_is_woken_in_steps_and_misses_no_note` in [listening.rs](../../crates/gateway/machine/tests/rules/listening.rs). What remains has a case in [test_gateways.py](../../tests/known-issues/test_gateways.py).

## Cost

One address gets 63 of every 64 places, and 512 MiB of a port's memory. A connection takes a lock as it opens and closes, and one more atomic check for each read and write. None of that was measured. Listeners past a mailbox's first 1,024 hear up to 100 ms later, or some seconds on a gateway with millions.
