# Two tests that count a payment's packets depended on the machine

## Found by

A run of the tests on a machine that was short of cores.

## How it showed

`a_payment_from_a_new_process_is_one_datagram_and_its_answer` failed once.

## Cause

The payer is a real process with real timers, and to it a server that waits for a core looks like a lost packet. Which timer fired in that run is not known. Two were staged, each with a pause of 1.4 s. Paused dispatchers drew a probe, which is due 0.5 s after the acknowledgement. Paused gateways drew a handshake of 1,957 bytes, which is due when the acknowledgement is 0.25 s late. The second would also fail `after_an_hour_a_payment_is_one_call_in_one_packet_even_if_its_gateway_has_restarted`. The wallet did right in both.

## Fix

The payer's monotonic clock stops 900 ms after its start, before either can rightly be due. First the wallet learns the link, until a command needs no session. Both tests now demand exactly one datagram and no TCP, where they allowed repeats and a hello.

## Tried and wrong guesses

Weighed and left: a clock that stands still from the start, which would hide a timer that fires too early. One that is due after 900 ms is still hidden here. `a_cold_payment_is_one_packet_out_and_under_5_kb_in_all` runs the link's timers to the end.

## Test

`CountingLink` in [waits.rs](../../crates/cli/tests/end_to_end/wallets/waits.rs). With the clock stopped, both staged pauses left one datagram and no TCP.

## Cost

The tests take 2 to 5 s longer. They still need the gateway to read a request within the 9 s for which it is good.
