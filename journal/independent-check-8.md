# The check on one machine, with the notary, the register and leaps

`tests/independent/check one-machine` ran twice on 24 of a shared machine's 32 threads, while builds and tests used the others. **Both runs fail.**
The provers had a raised priority, which [the runs of 0.4.0](independent-check-6.md) lacked, and the audit takes "expired" as the answer that is due in 5 s. So the counts do not compare with those runs.
The generator was late in every run. No process crashed, and no alarm was left.

| | 616ae2d6, `--scale 0.3`: five | Changing | 20d0f54c, `--scale 0.1`: five | Changing |
|---|---|---|---|---|
| Phones with no receipt for over 5 s | 56 | 71 | 6 | 6 |
| Sound gateways that held a wallet for over 5 s | 56 | 79 | 7 | 5 |
| Listeners told late | 15 | 15 | 1 | 0 |
| The benchmark's late outcomes | 344,938 | 463,519 | 49 | 1 |
| "Early reclaims" that committed | 6 | 168 | 0 | 0 |
| Honest calls refused | 34 | 165 | 0 | 0 |
| Notes left unclaimed | 1,392 | 19,088 | 0 | 11 |
| Transactions with no final answer | 0 | 12 | 0 | 6 |

The first run had three times the load of 0.4.0's last runs, which was a mistake on these cores: 16 and 20% of taps went unpaid.
In the second, the client made 1.2 million calls. Nearly all the stalls that the verdict lists began 13 to 19 s after the start, in both networks at once, while a build and two replays of the first record were starting.
A starved machine is the likely cause, and that was not shown. 2,689 and 2,831 accepted payments did not commit. Each run has an outage that ends with a leap, and they were not traced to it.

## One bug of the check

The check marked a note as never to be reclaimed with the moment 2^40, which is exactly what a leap adds. For a note made after a leap, that moment has passed.
A replay of the record showed that all 174 reclaimed notes were made after the leap, and none before it. The kernel refused reclaims that the client took for honest by the same constant.
The client does not follow a forgery that commits, so the payers and payees of those notes stopped. They own all but 19 of the unclaimed notes. The moment is now 2^60, and the second run shows none of this. Nobody else has reviewed that change.

## One bug of the product

In both runs of `changing`, an account stayed frozen from the moment that `replicas add` opened the register. The client freezes and unfreezes every few seconds, with the directives of 0.4.0.
The opening amendment repeats the controls that the command read just before, and overrules older directives that are still on their way. That read is outside the compare-and-set.
This cause was read from the code and the timing, and not isolated. It is opening-1, and accounts for the missing final answers. The likely fix is for the amendment to name the controls' serial that it read.

## Found by the tests that ran beside it

| Seen | Cause | Fix |
|---|---|---|
| A replica that was replacing a lost chain's blocks panicked. Its test then passed in only 6 of 16 runs | Indexing merged the runs of neighbouring blocks whose note positions did not join | `merge` splits its runs wherever they do not join, as `flush` did by itself |
| `control show` printed its answer and then aborted, once | By reading: AWS-LC frees its random generator at exit, while other threads still shake hands | The program ends with `_exit`. The abort was not reproduced |
| A statement lacked a claim that another device had just made | The test did not wait for the till's gateway to have that block | It waits for the till's balance, and then demands the same |
| After a resume from one replica's snapshot, no replica could list a mailbox, in 1 of 24 runs | The replica had caught up by a checkpoint, and the test copied it before it had fetched blocks 25 to 40. It then rolled back every other copy of them | The test waits for those blocks before the copy. `tally status` showed no alarm for them 25 s after the resume, which was not looked into |
| A resume refused a notary that was "empty of tips" | By reading: the test deletes the notary, and killed the replicas before they had given the new one a tip | The test waits for that tip |
