# check-2: the independent check fails on the limit of 5 s

**Open. The check has not been run again.** A model that wrote none of the product's code [found it](../independent-check-10.md).

Its late outcomes followed faults that left a backlog. Three causes of such lateness have since been mended, wholly or in part: [copies in the log](crush-1-backlog-makes-gateways-fill-the-log-with-copies.md),
[shed payments that came back as new](crush-4-refusals-crowd-out-payments-at-a-full-gateway.md) and [elections on busy replicas](crush-3-reads-cost-busy-replicas-their-leader-again-and-again.md). Nothing shows that they were its cause.
[crush-7](crush-7-flood-of-reads-makes-outcomes-late-after-a-short-pool.md) has the same signs, and is open.

`tests/independent/check one-machine` is its test. It kept 30 hardware threads busy for 17 minutes, and we had six, so there was no time for it.
