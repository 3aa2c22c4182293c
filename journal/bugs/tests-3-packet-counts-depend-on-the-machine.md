# Two tests that count a payment's packets depended on the machine

## Found by

A run of the tests on a machine that was short of cores.

## How it showed

`a_payment_from_a_new_process_is_one_datagram_and_its_answer` failed once.

## Cause

The payer is a real process with real timers, and to it a process that waits for a core looks like a lost packet. Which timer fired in that run is not known. Three were staged, and the wallet did right in each:

| Stall | Drew | Because |
|---|---|---|
| The dispatchers, 1.4 s | A probe | It is due 0.5 s after the acknowledgement |
| The gateways, 1.4 s | A handshake of 1,957 bytes | It is due when the acknowledgement is 0.25 s late |
| The payer, 40 ms in `connect` | A repeat and that handshake | From 31 ms, the proxy's accept counts as the round trip |

The last two would also fail `after_an_hour_a_payment_is_one_call_in_one_packet_even_if_its_gateway_has_restarted`.

## Fix

The wallet learns the link until a command needs no session. It then pays with its monotonic clock standing still. Both tests now demand exactly one datagram and no TCP, where they allowed repeats and a hello. One more payment, with the timers running, must make no second call.

## Tried and wrong guesses

The clock first ran for 900 ms, to catch a timer that fires too early. That sent two datagrams in one of four runs on two busy cores, which led to the third stall. The link's timers are left to `a_cold_payment_is_one_packet_out_and_under_5_kb_in_all`, whose clock runs in step with its server.

## Test

`CountingLink` in [waits.rs](../../crates/cli/tests/end_to_end/wallets/waits.rs). It passed with all three stalls staged, and in eight of eight runs on two busy cores.

## Cost

The tests take up to 6 s longer. They still need a payment to commit before its deadline, and the gateway to read it within 9 s.
