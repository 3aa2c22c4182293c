# Journal

One file for each design decision: the problem, what was tried with its numbers, what was chosen, and what went wrong.
An entry describes the program as it was when it was written. [The manual](../README.md#documentation) describes it as it is.

## The protocol

- [The bytes of a transaction](protocol-bytes.md)
- [The bytes of version 2](intents.md)
- [Sealing that a third party can check](sealing.md)
- [Nullifiers: memory against disk](nullifier-split.md)
- [The block interval](block-interval.md)
- [One signed document for every key](charters.md)

## Wallets

- [What a wallet answers when a command may be a repeat](wallet-answers.md)
- [Bindings](wallet-bindings.md)
- [A merchant's books and API](wallet-books.md)
- [When a wallet starts another transaction](wallet-chains.md)
- [The wallet's file](wallet-file.md)
- [One sync before a payment leaves](wallet-first-sync.md)
- [A wallet after a restore that lost blocks](wallet-lost-blocks.md)
- [Paying once](wallet-payments.md)
- [Payouts from spreadsheets](wallet-payouts.md)
- [Why large payouts and claims were far from their floor](wallet-pipeline.md)
- [Records, restores and rotation](wallet-records.md)
- [The wallet's rules for version 2](wallet-rules.md)
- [What timing the wallet found](wallet-timings.md)
- [Making "will never commit" hold on every device](wallet-void-keys.md)
- [Other examples of the same mistakes](second-examples.md)

## Links

- [A payment in a cold phone's first packets](first-packets.md)
- [Sessions without HTTP/2, and what a connection may hold](lean-sessions.md)
- [Slow links, silent servers and slow gateways](slow-links.md)
- [Answering a datagram once](replayed-datagrams.md)
- [Phones through any one failure](one-failure-phones.md)
- [What riding out a failure costs in calm](calm-cpu.md)
- [Where the calm gateway's extra quarter went](calm-cpu-again.md)
- [15,000 connections on one gateway](connections.md)
- [Roles in certificates](tls-roles.md)

## The gateway

- [What a transaction costs a gateway](gateway-costs.md)
- [When a gateway sends its wallets away](gateway-health.md)
- [One table for every transaction under way](gateway-table.md)
- [The gateway](gateway.md)
- [A second gateway for accepted jobs](standby.md)
- [Accepted payments that lost to their own claims](overtaken-payments.md)
- ["Accepted", with no time left](accepted-too-late.md)
- [No account is locked](no-locks.md)
- [The caveats that excused a wrong result](last-caveats.md)
- [Shedding an overload](shedding.md)
- [A final cause only for what is certain](true-refusals.md)
- [A payment that is shed may still commit](late-outcomes.md)
- [500,000 listeners, and gateways that drove them in circles](crowd.md)
- [One thread for a server's messages](home-thread.md)
- [An overload that outlived its cause](batch-collapse.md)
- [Outcomes that came late](late-verdicts.md)
- [An overload in which every proof came late](late-proofs.md)

## The pool

- [Admission: a short queue sorted by place, and tickets for the rest](pool-admission.md)
- [What a job costs in the pool](pool-cost.md)
- [Leaving a dispatcher that limps](pool-limping.md)
- [Pool policies: wait against cost](pool-policies.md)
- [A queue of witnesses, with checks and shares](pool-queue.md)
- [The pool on real processes, against its simulation](pool-real-runs.md)
- [Sharing provers and jobs among active dispatchers](pool-routing.md)
- [Sizing the pool](scaler.md)
- [Proving in the gateway's zone, and leaving the silent sooner](pool-zones.md)
- [Payrolls, surges, and more than a dispatcher can take](pool-overload.md)
- [Payrolls that land together: turns for claims, and credit for payments](payrolls.md)
- [When all provers return at once](provers-return.md)
- [One health rule, named time-outs, and one dispatcher](said-once-in-the-pool.md)
- [Saying each thing once: what went, and why the target was missed](said-once.md)

## Replication

- [The rejoin gate on real openraft](rejoin-gate.md)
- [Changing the replicas behind the rejoin gate](changing-replicas.md)
- [The replica as one state machine](replica-machine.md)
- [A silent leader, and commits that followers work out](faster-failover.md)
- [Elections: random time-outs against taking turns](elections.md)
- [Sealing blocks and attesting them](sealing-and-attesting.md)
- [The chain clock, and blocks that stretch](closing-blocks.md)
- [One flow control](credits.md)
- [How much the leader takes](ledger-admission.md)
- [Leaving a slow leader](slow-replicas.md)
- [Knowing that a tip is recent](freshness.md)
- [Catching up over a slow link](catching-up.md)
- [Rebuilding a replica](rebuilding-a-replica.md)
- [Bodies through the leader, or straight to each replica](direct-bodies.md)
- [Lanes against copies](lanes.md)
- [What a replica spends, and how long a close takes](replica-costs.md)

## State and storage

- [The state trees](state-trees.md)
- [The ledger's roofline, and the way towards it](ledger-roofline.md)
- [The ledger alone: 400,000 a second](ledger-speed.md)
- [The ledger waits for memory](ledger-memory.md)
- [The archive and its mailbox index](archive.md)
- [Finding an old transaction, and what a read may cost](old-transactions.md)
- [Checkpoints of the ledger](checkpoints.md)
- [Block bodies: written once or twice](write-once.md)
- [Growth: 30 million accounts and a week of notes](growth.md)
- [Backups](backups.md)
- [A restore that loses blocks](lost-blocks.md)
- [History in object storage](object-store.md)
- [Backups that restore the real chain](true-backups.md)

## Operating, measuring and testing

- [The baseline](baseline.md)
- [Breaking the system on purpose](deliberate-breaks.md)
- [Tests that changed since 447d41e, and tests that fail on it](changed-tests.md)
- [What the fault runs found](fault-runs.md)
- [Failures that similar systems have had](known-failures.md)
- [Measuring one failure at a time, on separate machines](failures-in-three-zones.md)
- [The full size again, on separate machines](full-size.md)
- [Fuzzing](fuzzing.md)
- [Saying whether payments work](health-at-a-glance.md)
- [A benchmark with real phones and limping machines](honest-benchmark.md)
- [The independent check](independent-check.md)
- [The independent check of version 2](independent-check-2.md)
- [The independent check of charters, controls and zones](independent-check-3.md)
- [The independent check after the fixes for outages](independent-check-4.md)
- [The independent check at the full peak](independent-check-5.md)
- [After an outage](after-an-outage.md)
- [The live page](live-page.md)
- [The load generator](load-generator.md)
- [Running clusters on one machine](local-clusters.md)
- [A rolling upgrade, by the manual](rolling-upgrade-run.md)
- [Old against new on a quiet machine](against-447d41e.md)
- [Reading the servers after the rewrite](server-review.md)
- [Leaving the single machine](several-machines.md)
- [The simulation](simulation.md)
- [Simulating the real machines](simulating-the-machines.md)
- [Version 2 in three zones](three-zones.md)
