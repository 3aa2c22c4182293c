# A background listener is deaf for 3 minutes, and an overload cuts what commits

**Both are open. No fix was built.**

## Found by

A model that read the record: [the second independent check](../independent-check-2.md) and [shedding](../shedding.md).

## The listener

A phone in the background subscribes at one gateway and pings it every 3 minutes, so it takes that long to miss one that has lost power. No note is lost.

A day of that takes 130 KB, and 200 KB are promised. A second subscription would take about 260 KB and twice the gateways' connections. Pinging each of two every 4 minutes would only just fit, and a common load balancer forgets a connection at that age.
Noticing within 20 s takes nine times the pings. An app that expects money should call `expect_money(true)`.

`test_a_background_listener_leaves_a_silent_gateway`, among the known issues, shows it.

## The overload

We did not run a network past its gateways' limit again. Two causes that it shares were worked on: [reads after an outage](record-1-outcomes-come-late-after-an-outage.md) and [full dispatchers](record-9-gateways-leave-one-of-two-full-dispatchers.md).
