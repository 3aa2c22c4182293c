# market's report

A model that had written none of the code tested the fixes to wallets and shops.

I ran the build of 6ed0996b beside 0.5.0. The session was interrupted several times, so coverage is thin. My last batch of runs began at 17:37 UTC, after the deadline of 17:30. An earlier batch overloaded my two shared cores for about a minute around 17:17; its runs that timed out are not counted.

## Finds

1. A pool that is down fails `/health` and blames a sound signer. It is new, and of rank 3.
2. A payroll still drops a payee called "Total Fitness" or "Soma". It is a remainder of books-12, of rank 1.
3. Three forms of a row of totals that 0.5.0 accepted are refused. It is new, and of rank 3.

## What I tried, and what held

- 463e5cc3 gave finds 2 and 3. Ordinary names with no address are refused.
- For afc43550 and 95a280ab, I updated a pair of 0.5.0 one server at a time, on a network of 0.5.0, with a period that 0.5.0 had closed. Each release led the other. Requests kept their states, each payment was posted once, and both servers' next closings had the same counts and cursor. That ran once.
- A repeated closing and an empty period worked. `request` worked through a server, after its kill, and with the gateways down.
- A hung signer failed `/health`, also while sales and orders kept coming, and when another device paid.

## Not tried

I aimed no test at 02d4e09a, 695c1458, a55372b9 or 888c41da, and read only parts of the first two. I did not test withdrawals (my calls had a wrong path), parted pairs, lost blocks, replays of webhooks or cancelled payroll rows. I ran no load under faults with a checker.

## Leads

- `GET /v1/statement` with `to_ms` under a minute ahead now waits until then. It took 12 s and 48 s in two runs, the second with `--timeout=5`. 0.5.0 answers at once. `sync_for_statement` waits on purpose, but has no time limit.
- A post that 0.5.0 left unanswered comes again under another `webhook-id` after the update. A receiver that drops repeated ids booked 500 for 250, in one run; the control booked 250. The manual says to go by `note`, so no promise breaks, but the changelog should say so.
- After a closing, `history --from` with an earlier date exits with `period_closed`, and names a statement's cursor. 0.5.0 listed the open rows. That was seen once.
- `request` now fails while its server is paused, where 0.5.0 worked. It is probably intended.
- From the code alone: `find_cancelled` has no time limit, so a keyless payroll may be refused as "unfinished" because of a row that was cancelled long ago.
