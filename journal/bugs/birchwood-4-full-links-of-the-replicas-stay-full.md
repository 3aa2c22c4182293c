# birchwood-4: after an overload of the replicas' links, nothing is paid (open)

**Found by** a test of overload on processes. Rank 2. Release 0.6.0 does the same.

**The steps.** Three replicas, three gateways and `tally bench --cluster` run in the namespaces of `tests/independent/one_machine`. Each replica's link carries 3 Mbit/s each way, and queues 200 ms.
Payers tap 40 times a second, then 400 times from 5 to 25 s, and then 40 times until 60 s. They give up after 10 s, and claim 70% of their notes. There is no fault.

| Program; packets | Unpaid in the first 5 s | Receipts, for the 1,411 taps after the overload |
|---|---|---|
| This release; 9,000 bytes | 0 | **0** |
| Release 0.6.0; 9,000 bytes | 0 | **0** |
| This release; 1,500 bytes | 0 | **0** |

In the first row the ledger made 16 blocks in 50 s, and each replica changed its role about 100 times. The pool went on making about 300 proofs a second.
Once the links were wide again, status passed, and the audits found only `unresolved_payments`. With a leader's kill in a longer overload, the programs before and after the gate's window failed alike.

**The cause is not traced.** Links stayed full, with round trips of 200 to 350 ms and up to a third of a connection's bytes sent again. One connection had brought a gateway 5 MB by 35 s, which is 13 s of a replica's link.
So votes probably lose to what the overload leaves behind: reads, voids and batches that are sent again. We did not try a wider link with a load to match.
