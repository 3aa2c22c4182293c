# A merchant's books and API

## The statement

**Problem.** The CSV was the history with each payment's present status, so a reclaim rewrote last month's row.

| A received payment is dated | Trouble |
|---|---|
| By its block | A revocable one needs a second row when its sender takes it back, whose date only a further call gives. One claimed from a receipt appears in the past. The mailbox names no transaction |
| By its claim (chosen) | Unclaimed money is not listed. `watch` and `serve` claim within a second |

Rows then come from the account's own transactions alone, so they cannot change and every device agrees. The file keeps one summary for each transaction
and not a row for each movement, which leaves a payout's writes as they were. The balance in it is the record's, so a note that only another
device could read still shows, as the difference.

## Duplicates

Anyone can pay 1 under a request's id. The payer cannot be trusted with the amount asked, and a signed id would have taken the choice of ids from merchants. So the file
now keeps its requests. A restored wallet has none, and calls a payment a duplicate only of one that was at least as large.

## Commands beside `serve`

Stepping aside, as `watch` does, would stop every worker for as long as a `reclaim` waits for its moment. So the server announces itself in a locked file, and the
commands that an engineer on call needs go through it.

## Push

A subscription for each user would hold a gateway's memory for phones that are asleep, and a gateway could skip a note unseen. Blocks are public and name each
note's mailbox, so one checked stream serves any number of addresses. It costs every transaction's bytes: about 7 MB/s at the evening peak, by calculation.

## ARM

`hashtree` runs `make` for the host. It is now a feature of `tally-protocol` that the ledger and the gateway turn on, so `tally` hashes exactly as before, and a wallet built alone uses `sha2`.
Choosing by target would have left Android's x86-64 emulator broken.

## Timings

One run of `timings.py`, with a release build, timer proofs in 64 slots, and a machine whose load was about 45 on 32 cores. Figures under 0.05 s are mostly medians of 7.

| Seconds | 10 payments in the file | 100,000 |
|---|---|---|
| `history --limit 50`; the same beside `serve` | 0.013; 0.033 | 0.028; 0.013 |
| `history --csv`, the whole statement | 0.016 | 0.34 |
| `GET` a page of history; of the statement | 0.006; 0.006 | 0.007; 0.009 |
| `GET` a received payment that has no return address | 0.005 | 0.032 |
| `POST` a request; 1,000 from 16 workers | 0.004; 0.84 | 0.004; 1.4 |
| Python: a page of history; all of it | | 0.001; 0.86 |
| Payout; claim | 0.32; 0.23 | 1.8; 1.4 |
| Python: `pay_many`; claim | | 4.7; 2.8 |

A batch of 1 or 100 overdrafts is answered in 0.4 s, and one of 10,000 in 4.4 s. That is some 700 transactions of voids, whose proofs alone take over 2 s in 64 slots.

Two gaps are left. A payment with no return address is found by a scan, since an index would add a write to every note of a payout. And `pay_many` takes 2.6 times as long as
a payout, about as it did before. We did not profile it again.
