# Journal

One file for each design decision: the problem, what was tried with its numbers, what was chosen, and what went wrong.
An entry describes the program as it was when it was written. [The manual](../README.md#documentation) describes it as it is.

## Start here

These twelve entries explain the design, in the order in which a payment meets it.

1. [The bytes of version 2](intents.md): why the owner signs an intent, and the prover picks the block.
2. [Paying once](wallet-payments.md): how a payment commits at most once, across crashes and devices.
3. [A payment in a cold phone's first packets](first-packets.md): from five round trips to one.
4. [Reservations](reservations-in-the-ledger.md): why a phone can go offline once it hears "accepted".
5. [A queue of witnesses, with checks and shares](pool-queue.md): how a surge waits for the provers.
6. [Bodies through the leader, or straight to each replica](direct-bodies.md): why one log need not mean one link.
7. [Sealing blocks and attesting them](sealing-and-attesting.md): how an ordered batch becomes a receipt.
8. [The ledger's roofline, and the way towards it](ledger-roofline.md): what a transaction must cost a replica.
9. [The rejoin gate on real openraft](rejoin-gate.md): how a replica with an old disk comes back safely.
10. [One notary, and one machine for recovery](notary.md): how replicas find out that they were all rolled back.
11. [A chain clock that leaps, and trusts no date](leaps.md): what becomes of deadlines in an outage that nobody measured.
12. [One register of nodes, keys and controls](register.md): why the ledger, and not a folder, records who may prove.

Every entry is listed below, by topic. [The bugs](bugs/README.md) have a page of their own.

## Releases

Entries name releases by their commits: 0.1.0 is dcd3bff, 0.2.0 is 447d41e, 0.3.0 is 71001ba, 0.4.0 is 675d7b9a, 0.5.0 is 8614a585 and 0.6.0 is f7f2eda3.
Older entries also use [former names](one-word-one-meaning.md) of some parts.

## The protocol

- [The bytes of a transaction](protocol-bytes.md)
- [The bytes of version 2](intents.md)
- [Sealing that a third party can check](sealing.md)
- [Nullifiers: memory against disk](nullifier-split.md)
- [Late claims: patches over an era's pages](late-claims.md)
- [200 million accounts: packed in memory, or idle on disk](packed-trees.md)
- [The block interval](block-interval.md)
- [One signed document for every key](charters.md)
- [An immutable genesis](keyring.md)
- [A drill under keys of its own](drills.md)
- [One register of nodes, keys and controls](register.md)
- [The tests of rollbacks, drills, the register and the clock](four-families.md)
- [Getting the rulebook in force to every kernel](rulebooks.md)
- [Ruled accounts](ruled-accounts.md)
- [A kit that lasts](lasting-kit.md)
- [A refusal needs a current read](current-refusals.md)
- [A bond on reclaims in bulk](reclaim-bond.md)
- [A second version of ruled accounts](ruled-accounts-version-2.md)

## Wallets

- [What a wallet answers when a command may be a repeat](wallet-answers.md)
- [Bindings](wallet-bindings.md)
- [A merchant's books and API](wallet-books.md)
- [When a wallet starts another transaction](wallet-chains.md)
- [The wallet's file](wallet-file.md)
- [Encrypting the whole wallet file](wallet-encryption.md)
- [One sync before a payment leaves](wallet-first-sync.md)
- [A wallet after a restore that lost blocks](wallet-lost-blocks.md)
- [Paying once](wallet-payments.md)
- [Expiry before failure, and voids that wait](wallet-expiry.md)
- [Rotations with random labels](wallet-rotation-labels.md)
- [Holds, mandates and keys outside the wallet](holds.md)
- [A business in the network's simulation](business-in-the-storm.md)
- [A claimed note in its claim's record](wallet-record-extensions.md)
- [One precondition in place of six guards, and lists as one transaction](wallet-precondition.md)
- [Payouts from spreadsheets](wallet-payouts.md)
- [Reading a payroll without guessing](payroll-reading.md)
- [A till's answers rest on facts](true-tills.md)
- [An account's devices take turns](taking-turns.md)
- [A shop's pair of servers](shop-pairs.md)
- [Withdrawals on the ledger](withdrawals-on-the-ledger.md)
- [Closed periods, payers, withdrawals and controls](shop-books.md)
- [What old wallet files do not say](uncertain-rows.md)
- [Why large payouts and claims were far from their floor](wallet-pipeline.md)
- [Records, restores and rotation](wallet-records.md)
- [The wallet's rules for version 2](wallet-rules.md)
- [What timing the wallet found](wallet-timings.md)
- [Making "will never commit" hold on every device](wallet-void-keys.md)
- [Other examples of the same mistakes](second-examples.md)
- [What a wallet remembers of its account's keys](succession.md)
- [Merging a pair's requests](shop-merging.md)
- [Where a period ends](shop-period-ends.md)
- [One wallet for browsers and Node](browser-wallet.md)
- [One stream of events](events.md)
- [One account at 20,000 sales a second](one-busy-account.md)
- [Top-ups](top-ups.md)
- [Notices for ten million addresses](notices-at-scale.md)

## Links

- [A payment in a cold phone's first packets](first-packets.md)
- [Sessions without HTTP/2, and what a connection may hold](lean-sessions.md)
- [Slow links, silent servers and slow gateways](slow-links.md)
- [Looking names up outside the time-out](slow-name-servers.md)
- [Paths that drop large packets, and balancers that hide a hung gateway](black-holes-and-balancers.md)
- [Answering a datagram once](replayed-datagrams.md)
- [Phones through any one failure](one-failure-phones.md)
- [One budget for a client's copies and retries](client-budget.md)
- [Phones before a full link](full-links.md)
- [What riding out a failure costs in calm](calm-cpu.md)
- [Where the calm gateway's extra quarter went](calm-cpu-again.md)
- [15,000 connections on one gateway](connections.md)
- [Roles in certificates](tls-roles.md)
- [The client's copies after an outage](copies-after-an-outage.md)
- [Claims and voids wait after an outage](deferred-claims.md)
- [Clearing an outage's backlog in order of urgency](clearing-a-backlog.md)
- [A generator that wakes less often](paced-generator.md)
- [One datagram key for the gateways behind a balancer](zone-keys.md)
- [The client as a state machine](client-machine.md)
- [A cold payment in three datagrams](frugal-phones.md)
- [Pings that find nothing grow rare](rare-pings.md)
- [A phone takes silence for overload](silence-as-overload.md)
- [A phone asks before it copies a late payment](ask-before-copying.md)
- [How a browser reaches a gateway](web-port.md)

## The gateway

- [Why a full gateway stayed full](refusals.md)
- [What a transaction costs a gateway](gateway-costs.md)
- [When a gateway sends its wallets away](gateway-health.md)
- [One table for every transaction under way](gateway-table.md)
- [The gateway](gateway.md)
- [A second gateway for accepted jobs](standby.md)
- ["Accepted" on the gateway's disk](accepted-on-disk.md)
- [The line](the-line.md)
- [Cells, and the surge to ride out](cells.md)
- [Accepted payments that lost to their own claims](overtaken-payments.md)
- ["Accepted", with no time left](accepted-too-late.md)
- [No account is locked](no-locks.md)
- [The caveats that excused a wrong result](last-caveats.md)
- [Shedding an overload](shedding.md)
- [A gateway's lanes and doors](gateway-lanes.md)
- [The reads that an outage has kept](kept-reads.md)
- [A final cause only for what is certain](true-refusals.md)
- [A payment that is shed may still commit](late-outcomes.md)
- [500,000 listeners, and gateways that drove them in circles](crowd.md)
- [Listeners in the background: their cost, their pace and their watch](background-listeners.md)
- [One thread for a server's messages](home-thread.md)
- [An overload that outlived its cause](batch-collapse.md)
- [Outcomes that came late](late-verdicts.md)
- [An overload in which every proof came late](late-proofs.md)
- [A lease for each gateway's batches](gateway-lease.md)
- [Doors that wake with load, and a gateway's limit](doors-that-wake.md)
- [A gateway's limit, and its cost in calm](a-gateways-limit.md)
- [Key agreements and signatures, eight at a time](curve-in-lanes.md)
- [A gateway that is short of cores](short-of-cores.md)
- ["Accepted" rests on evidence, and never on time](accepted-on-evidence.md)
- [A standby writes its copies to its disk](standbys-on-disk.md)
- [A window on reads](read-window.md)
- [The lines share the pool](lines-share-the-pool.md)
- [Watches, at the gateway](watches.md)
- [Fewer batches in a large fleet](batches-in-a-fleet.md)
- [One gate at the door](gate.md)
- [A window of jobs, in place of a guessed rate](a-window-of-jobs.md)
- [Keepers: the gateway's half of reservations](keepers.md)
- [The table of overload, and its two riddles](overload-scenes.md)
- [Feeds that moved in herds](feeds-that-stay.md)
- [Reads give way to votes and blocks](reads-give-way.md)
- [Where the lead sits](where-the-lead-sits.md)

## The pool

- [Admission: a short queue sorted by place, and tickets for the rest](pool-admission.md)
- [What a job costs in the pool](pool-cost.md)
- [Leaving a dispatcher that limps](pool-limping.md)
- [Pool policies: wait against cost](pool-policies.md)
- [A queue of witnesses, with checks and shares](pool-queue.md)
- [The pool on real processes, against its simulation](pool-real-runs.md)
- [Sharing provers and jobs among active dispatchers](pool-routing.md)
- [Voids wait behind payments](voids-wait.md)
- [Sizing the pool](scaler.md)
- [32,000 provers on real links](many-provers.md)
- [Fewer proofs for each payment](fewer-proofs.md)
- [A provider that is slow, hangs, fails or lies](unreliable-providers.md)
- [Proving in the gateway's zone, and leaving the silent sooner](pool-zones.md)
- [Payrolls, surges, and more than a dispatcher can take](pool-overload.md)
- [Payrolls that land together: turns for claims, and credit for payments](payrolls.md)
- [When all provers return at once](provers-return.md)
- [One health rule, named time-outs, and one dispatcher](said-once-in-the-pool.md)
- [Saying each thing once: what went, and why the target was missed](said-once.md)
- [A failure takes no proof from a payment](voids-last.md)
- [The pool refuses at once what it would not get to](pool-refuses-early.md)
- [A quiet fleet](quiet-fleet.md)

## Replication

- [The rejoin gate on real openraft](rejoin-gate.md)
- [Changing the replicas behind the rejoin gate](changing-replicas.md)
- [The replica as one state machine](replica-machine.md)
- [A silent leader, and commits that followers work out](faster-failover.md)
- [Elections: random time-outs against taking turns](elections.md)
- [Sealing blocks and attesting them](sealing-and-attesting.md)
- [The chain clock, and blocks that stretch](closing-blocks.md)
- [A chain clock that leaps, and trusts no date](leaps.md)
- [One flow control](credits.md)
- [A credit that is cut for load, and not for a slow log](credit-and-delay.md)
- [How much the leader takes](ledger-admission.md)
- [Leaving a slow leader](slow-replicas.md)
- [Knowing that a tip is recent](freshness.md)
- [Catching up over a slow link](catching-up.md)
- [Rebuilding a replica](rebuilding-a-replica.md)
- [Restarts, rebuilds, backups and audits of a large ledger](upkeep-at-size.md)
- [Why replicas and mirrors grow under a steady load](growing-memory.md)
- [Bodies through the leader, or straight to each replica](direct-bodies.md)
- [Lanes against copies](lanes.md)
- [What a replica spends, and how long a close takes](replica-costs.md)
- [Three regions, and the loss of one](regions.md)
- [The country's evening on separate machines](three-regions.md)
- [The country's evening, on a fleet that is sized by packets](country-again.md)
- [A notary that is founded once, and compared for good](founded-notary.md)
- [Cutting blocks for watches](replica-watches.md)
- [A replica decides what it sends](replica-paces.md)
- [Reservations: the ledger's half](reservations-in-the-ledger.md)
- [Who measures an outage](vouching.md)
- [Whose cancel may end an accepted payment](whose-cancel.md)
- [Accepted payments on a link that narrows](narrow-links.md)
- [What shows each promise of reservations](reservations-checked.md)
- [Tests that changed with the last work on reservations](changed-tests-0.7-keeper.md)
- [Judging a block while it is open](open-blocks.md)

## State and storage

- [The state trees](state-trees.md)
- [The ledger's roofline, and the way towards it](ledger-roofline.md)
- [The ledger alone: 400,000 a second](ledger-speed.md)
- [The ledger waits for memory](ledger-memory.md)
- [The archive and its mailbox index](archive.md)
- [Finding an old transaction, and what a read may cost](old-transactions.md)
- [Checkpoints of the ledger](checkpoints.md)
- [Bounding a restart's replay](early-checkpoints.md)
- [Block bodies: written once or twice](write-once.md)
- [Growth: 30 million accounts and a week of notes](growth.md)
- [Backups](backups.md)
- [A restore that loses blocks](lost-blocks.md)
- [One notary, and one machine for recovery](notary.md)
- [Mirrors](mirrors.md)
- [History in object storage](object-store.md)
- [Backups that restore the real chain](true-backups.md)
- [What binds `bench-ledger`, again](ledger-limit-again.md)
- [`bench-ledger` by thread](ledger-on-one-disk.md)
- [Judging on a replica that is short of cores](judging-first.md)
- [Late claims with nothing cached](cold-claims.md)
- [Where one log stops being enough](one-log.md)
- [The ledger alone, with replicas on machines of their own](ledger-on-a-fleet.md)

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
- [Saying how full each role is](how-full.md)
- [Growing from `tally up`](growing.md)
- [A benchmark with real phones and limping machines](honest-benchmark.md)
- [The independent check](independent-check.md)
- [The independent check of version 2](independent-check-2.md)
- [The independent check of charters, controls and zones](independent-check-3.md)
- [The independent check after the fixes for outages](independent-check-4.md)
- [The independent check at the full peak](independent-check-5.md)
- [The independent check on one machine](independent-check-6.md)
- [The independent check of the notary, the register and the leaps](independent-check-7.md)
- [The check on one machine, after those changes](independent-check-8.md)
- [The independent check of mirrors, regions, holds and policies](independent-check-9.md)
- [The independent check on one machine and beside a country's load](independent-check-10.md)
- [The independent check of 0.6.0 on one machine](independent-check-11.md)
- [The bugs of 675d7b9a, before and after](bugs-before-and-after.md)
- [After an outage](after-an-outage.md)
- [The live page](live-page.md)
- [The load generator](load-generator.md)
- [Outages at the full peak, measured honestly](outage-runs.md)
- [Running clusters on one machine](local-clusters.md)
- [CI in lanes](fast-ci.md)
- [Servers run only beside 0.6.0](only-from-0.6.md)
- [A rolling upgrade, by the manual](rolling-upgrade-run.md)
- [Old against new on a quiet machine](against-447d41e.md)
- [Reading the servers after the rewrite](server-review.md)
- [Leaving the single machine](several-machines.md)
- [The simulation](simulation.md)
- [Simulating the real machines](simulating-the-machines.md)
- [Version 2 in three zones](three-zones.md)
- [Finding a payment by its id, and tracing a slow one](finding-payments.md)
- [Where the time goes in 0.6.0, at full size](where-0.6.md)
- [The table of where the time goes, from one command](the-table.md)
- [A load that costs less than the servers](bulk-load.md)
- [A simulation that can be overloaded](simulated-capacity.md)
- [The stairs at full size, with watches and a quiet fleet](stairs-with-watches.md)
- [Testing watches, the pacer and the upgrade from 0.6.0](testing-watches.md)
- [Testing payments above the caps, voids that wait, and the two fixes for lost blocks and moved stores](testing-caps-and-voids.md)
- [The tests that changed after 0.6.0: which are looser](changed-tests-0.7.md)
- [Why the bulk cost three times as much on a fleet](bulk-on-a-fleet.md)
- [The stairs at full size, with one gate and with reservations](stairs-with-a-gate.md)
- [The ledger as lines of JSON](export.md)
- [Testing the gate, the wallets' silence and open blocks](testing-the-gate.md)
- [Testing the gate's window, the phones' probe, and reads that give way](testing-the-window.md)
- [Tests changed with the end of earlier upgrades, and with tansy-2](changed-tests-0.7-mender.md)
- [Tests changed after a trial of CI for 0.7](changed-tests-0.7-ci.md)
- [Tests changed with the window of jobs](changed-tests-0.7-gate.md)
- [The country's evening, with one gate and with reservations](country-with-a-gate.md)
- [Do mirrors earn their place?](mirrors-race.md)
- [The country's evening, with a window of jobs, mirrors and the scaler](country-with-a-window.md)
- [The country's evening, with more gateways and with the leader cut off](country-with-room.md)
- [Testing cancels, tills and a busy account](testing-cancels-and-tills.md)
- [Trying the manual: the browser's wallet and the back end](trying-the-manual.md)
- [Trying to lose an accepted payment](testing-reservations.md)

## Bugs

- [The list of bugs](bugs/README.md), with an entry for each one that was fixed or tried
- [What the fixes cost](cost-of-the-fixes.md)
- [What 0.5.0 costs in calm](calm-cost-of-0.5.md)
- [The final timings of 0.5.0](final-timings.md)
- [The figures of releases 0.1.0 to 0.3.0](older-figures.md)
- [Tests that changed since 71001ba](changed-tests-2.md)
- [Tests that the fixes since 04ffbbc changed](changed-tests-3.md)
- [Tests that changed after 72cfdfea](changed-tests-4.md)
- [Tests that changed between 675d7b9a and 616ae2d6](changed-tests-5.md)
- [Tests that changed after 844fb97e](changed-tests-6.md)
- [Tests that changed after 8614a585](changed-tests-7.md)
- [Tests that changed after 07ea9217](changed-tests-8.md)
- [Tests that changed after 9177c209](changed-tests-9.md)
- [Tests that changed after a0bef2b0](changed-tests-10.md)
- [The verdicts on tests that were eased before 0.5.0](eased-tests.md)
- [What the fixes of 0.6.0 cost](cost-of-0.6.md)
- [Contradictions in the documents of 0.5.0](contradictions-in-the-docs.md)
- [The bugs' own scripts, run again on 0.6.0](scripts-on-0.6.md)
- [Fresh tests of the fixes](fresh-tests/README.md)
  - [A fresh test of the fixes under "Accepted"](fresh-tests/accepted.md)
  - [A fresh test of the wallet's command line, payouts, HTTP API and Python binding](fresh-tests/clients.md)
  - [A fresh test of fixes to keys, controls and marked notes](fresh-tests/controls-and-marked-notes.md)
  - [Fresh test of the core: replicas, gateways, dispatchers and provers](fresh-tests/core.md)
  - [A fresh test of the fixes under "One history" and "Backups"](fresh-tests/history-and-backups.md)
  - [A fresh test of the fixes to keys and controls](fresh-tests/keys-and-controls.md)
  - [A fresh test of the newest fixes to wallets, gateways and the pool](fresh-tests/last-fixes.md)
  - [A fresh test of the pause in promises while a backlog moves](fresh-tests/moving-backlogs.md)
  - [A fresh test of the last fixes](fresh-tests/named-replicas-and-statements.md)
  - [Fresh test of the operator's tools](fresh-tests/operators-tools.md)
  - [A fresh test of the pool's promises, bad witnesses and the chain clock](fresh-tests/promises-and-clock.md)
  - [A fresh test of the refusal to pass over an older replica](fresh-tests/replicas-that-answer.md)
  - [A fresh test of the fixes to the replica, backups and resumes](fresh-tests/resumes-and-segments.md)
  - [A dispatcher's return](fresh-tests/returning-dispatchers.md)
  - [A fresh test of the wallet's last fixes](fresh-tests/statements-and-payrolls.md)
  - [A fresh test of the fixes of be595917](fresh-tests/stolen-nodes.md)
  - [A fresh test of the fixes to wallets, payrolls and a shop's books](fresh-tests/wallets-and-shops.md)
