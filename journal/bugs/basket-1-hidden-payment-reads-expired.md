# basket-1: a request whose payment one gateway hid read `expired`, and then `paid`

**Found by** a model that tested the clients and connectors, on real processes, with a proxy that edited one gateway's replies. 71001ba has it too.

**Cause.** The look-up trusted a sync to have read the mailbox. But a wallet that watches, as `serve` does, has two gateways list it only once a minute.

**Fix.** Before it says `expired`, the wallet [has two gateways list](../../crates/wallet/store/src/shell/cross_check.rs) all that it has read. If one fails, it goes on to the others.

**Weighed and left.** Demanding two listings whatever happens: no request would expire while one of two gateways is down. A wallet that reaches only one still believes it, as the manual says.

**Test.** `a_request_whose_payment_a_gateway_hid_does_not_expire` in [liars.rs](../../crates/cli/tests/end_to_end/wallets/liars.rs) was seen to fail without the fix. The tester's script now reads `open`, then `paid`.

**Cost.** A look-up of an expired request can take two more calls, and a gateway that draws its listing out makes it fail with `unavailable`. With one of two gateways paused, the first look-up took 0.45 s and the next three under 0.1 s.
