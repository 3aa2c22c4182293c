# Contradictions in the documents of 0.5.0

A model read the documents of 8614a585 without the source, and listed 25 places where two of them disagree. Each was looked up again in the documents of 0.6.0, and in the source where the documents could not settle it.

## Servers and operators

| Subject | How it ended |
|---|---|
| Where an accepted job is kept | The protocol said "on no disk", which was stale. It now names the two journals |
| A new rulebook and accepted payments | The product was mended: the commands wait for accepted payments. The protocol says so |
| How many provers may be lost | Two thirds of the slots are the promise, which the pool's random test draws against. Three fifths are what the pool plans for. The pool's page gave the second as the promise, and now gives both |
| What an officer can do | The pages on security and credentials now name certificates. Revoking an officer ends them since 0.6.0 |
| Whether wallets of 0.4.0 need an update | They go on paying, and some need the update to be safe. The page says both. caveat-15 stays open |
| A witness that kills provers | The source answers `POOL_FULL`. The comment in `public.proto` was wrong |
| When a block's date strays | The protocol left out that the right clocks must be in touch with the leader |
| What may be deleted in `data/` | The runbook now excepts the folders that were set aside, and the guarantees no longer say to empty a disagreeing replica before the audit |
| Known issues deny the 5 s, and closed connections | operator-15 and archive-2 are mended. check-2 and record-10 are open bugs, so the promise stands and they are listed against it |
| "Never reverts" | It holds under the stated assumption on disks. Beyond it a resume is recorded in the chain. Nothing changed |
| Who checks proofs | In the stand-in, a batch's proof is its gateway's signature. The architecture now says so where the leader checks it |
| Whether queued witnesses expire | An intent is proved again until its deadline, and then expires. Both are true, and nothing changed |
| Overload only delays or refuses | The promise stands, and record-10 is listed against it |

## Clients

| Subject | How it ended |
|---|---|
| A "final" arrival | The page now says what final means: the payer cannot take it back, and only a loss of blocks undoes it |
| "A repeat never changes a final answer" | The API now names the two answers that a repeat can give instead: `unknown` with no network, and `reclaimed` |
| "Every payment ends" | P8 now also waits for the role's daily count. caveat-29 is the open bug behind that |
| A request that was paid in time reads `expired` | That is caveat-18 |
| A stolen device | The table now says that a thief who rotates first wins, which is theft-1 |
| Codes that the API lacked | `declined`, `too_soon` and `vetoed` are listed |
| A till's second refund | Version 2 of ruled accounts mends it. Version 1 keeps it, as assay-4 |
| Fees of plain accounts | The first lines of the page now say that fees and the day's count need a ruled account. caveat-10 stays open |
| Uncertain rows | `--again` pays them too, and the sentence says so |
| Which calls a follower passes on | All but closings and recoveries, as the routes show. `undecided` was documented already |
| Exit 3 of a payout | It means that the payout is unfinished, and the page says so |
| Privacy | Provers see balances, as the README's limits say. That is the brief's own design, and nothing changed |
