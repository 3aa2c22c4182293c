# Clients and connectors: finds, leads, and what held

A model that had written none of the code tested the clients and connectors.

All trials used the unchanged release build of 8614a585, as separate processes. Causes were read, and not confirmed by a patch.

## Finds

Each script showed its bug in 3 of 3 runs, and its control was right.

| Find | Rank | What happens |
|---|---|---|
| teller-1 | 1 | A keyless `pay --again` that is cut off and run again pays twice |
| teller-4 | 1 | `withdraw-request` says "paid" for a payment that its payer then takes back |
| teller-5 | 1 | A payout whose name differs only in capitals pays a cancelled row |
| teller-8 | 1 | A row that is cancelled under a key that was cancelled before is paid once it moves |
| teller-2 | 3 | After a new rulebook, a proving device waits for the pool, even a dead one |
| teller-3 | 3 | One pause during a proof ends proving on the device until a restart |
| teller-6 | 3 | Repeating `tier add` restarts every role's daily count |
| teller-7 | 3 | The next run drops an unfinished approved payment, or a till's refund |

## What held

**Power loss on a wallet's disk, 890 cuts.** The wallet had an ext4 disk of its own, which was shut down with no flush. Before about half of the cuts, a random choice of its files was synced first. Both plain and encrypted files were used.

- 683 cuts fell at random moments after the start of a keyless `pay` or `hold`, a `payout`, a `pay-list`, a `rotate`, or a payment that was then cancelled. Each command was repeated unless it had printed its answer. The file always opened, each payment arrived once, and no hold was made twice. Many of the first 330 cuts probably came before the order was saved, since the cores were busy.
- 207 cuts fell on `serve` with a webhook, under eight callers. All 1,892 requests and 273 withdrawals survived. All 1,534 received payments reached the webhook. Each of 1,638 sent payments arrived once, and none of 254 cancelled or failed ones did.
- After each of the six runs, the statement equalled that of a fresh restore.
- These cuts tore no sector, and did not change the machine's boot id or uptime.

**Proving on the device under a policy, once each, with no prover running.** A first policy, a till's refund and capture, an approval, a hold, a void, a rotation, and a payment by an outside signer all committed. A till's own payment was refused.

**Once each, unless a count is given:**

- 120 overlapping calls for 60 refunds at a till made exactly the 50 that its daily amount allowed, each once. A capture and a release still worked at that limit.
- Cancelled proposals, two of payments and one of a policy, could not be approved. A request that a proposal had paid gave exit 5 on another device.
- A plain and a ruled account each paid a list of 1,024 with the longest keys and memos, and a batch of 200 with 193 overdrafts. A restore showed the same balance.
- Amounts over 2^63 were minted, paid, held, captured and refunded. About 30 calls with extreme windows, expiries, cursors and parts stopped no server.
- After a closing, two rotations and a policy brought back no closed payment, and a mandate could still be charged.
- A server that started after a loss of blocks posted no lost payment (3 runs).
- In Python, time-outs and give-up times of 0 and 2^64 - 1, `release` from a listener or during a payment, and odd characters in memos, ids and keys all gave sound answers.
- A new policy did not restart the tier's daily cap, and a veto restarted no role's count.

## Leads, likeliest first

Seen once, with no script:

1. A cancelled payroll row that moves and also gets a new memo is paid, while the row that took its place is listed as cancelled. The mark covers the memo, so one can argue that it is another payment.
2. `balance --signer`, on a file with a saved cancel, exits before the void is signed. The manual says that a wallet goes on with a cancel whenever it is online.
3. `pay_each` raises only its first error. It raised `Invalid`, which the binding describes as "Nothing has changed", for a list with other valid payments. By reading, a `Failed` also hides a later `Unknown`.
4. `pay-list` and then `payout` of one file under one name pay everyone twice. No page promises otherwise.
5. `payout --check` passes a payroll that the role's daily amount will stop. It also says `repeat: true` while a row is cancelled and unpaid.
6. A clerk's file still calls a payout unfinished, and refuses keyless ones, after the owner has paid every row that was not cancelled.
7. `/v1/arrivals?cursor=-1.0` answers `period_closed` on a wallet that has closed nothing.

Only read:

8. `payout --key ""` and `pay-list --key ""` are accepted, as from an unset variable. A second equal list would be called a repeat. `collect` refuses an empty name.
9. `tally notices` knows a changed file only by its date and length, and addresses are all of one length.
10. A proposal is kept only on the leader of a pair, so after a take-over its cancel should answer 404, as in books-18.
11. A list with a cancelled member should answer 400 and not 409.
12. `close-period` finds the webhook's cursor by the path as typed, while the lock goes by the real path. Through a symbolic link it may pass payments that were not posted.

Not tried: random faults of the cluster under load (the shared load script was not run), torn sectors, pairs of servers with policies, a run of `tally notices`, and a till's refund or a proposal across the end of an era.
