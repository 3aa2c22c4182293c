# harbor: a shop's books, on 9e42919a

A model that had written none of the code tested the fixes to a shop's books.

They need `labs/books_lab.py` from 07ea9217. Each showed at least twice, and its `--control` passed. Causes were read, and not confirmed by a patch. My probes are in `harbor-tools/`.

## Finds

| | Rank | What | In 0.5.0 |
|---|---|---|---|
| harbor-8 | 1 | While a survivor's cancel waits, a look-up and a list say `failed`, and the payment then commits | No |
| harbor-1 | 1 | Halfway through a pair's upgrade, the old partner takes payment for a withdrawn request, and later flips | No |
| harbor-2 | 1 | A loss of blocks undoes a confirmed withdrawal in the same file, and nothing names that | No |
| harbor-3 | 1 | The repeat after the new 503 confirms a later expiry that the pair drops (keeper-8) | Not run |
| harbor-6 | 1 | A file updated from 0.5.0 dates a withdrawal by its last void, and says `paid` | It has no such voids |
| harbor-5 | 1 | A payee with no address and the memo `Total due` is left out of a payroll | Yes |
| harbor-4 | 3 | A closed payment whose claim is lost, and that is taken back, is not counted | Not run |
| harbor-7 | 3 | A pair does not share its count of closed lost payments | Not run |

## What held

| Trial | Result |
|---|---|
| 500 withdrawals racing final and revocable payments, on two tills | Answers, statuses and arrivals all matched a third file's verdicts. The race was 425 paid, 75 withdrawn |
| 800 and 5,000 withdrawals at once on a shop that takes payments | All 200, within 2.6 s and 10 s |
| Withdrawals with the pool down, a freeze, a till's role and its daily count, a threshold of 2, past `--plain-transactions` | None was confirmed falsely. With the pool down, requests and `/health` went on |
| keeper's pair load: 3 runs, 10,311 calls, with kills, pauses, cuts, restores, no prover and an upgrade | harbor-8, and 33 404s for requests in the run with cuts and restores. The two that I read were during cuts (a documented limit) |
| keeper's losses of blocks: 3 runs, 6 losses. keeper-4, keeper-5 and keeper-8's first steps | Right |
| Two losses with closings and a capture | `lost_payments` equalled that with no closing |
| A pair whose one server missed the lost payments | Both named them, and `payments.lost` was posted |
| Captures on another device, with `serve` and `watch`, also paused past the hold's expiry | Each was given |

## Leads

1. Claims seem to wait behind queued withdrawals: `plan_race` comes before `plan_claim`, and takes no notes. A webhook took 2.6 s and 4 s behind thousands, with timer proofs. Try a slow pool or signer, and revocable sales.
2. A withdrawal that a role's daily count or a balance cap holds up says "the network does not answer". On a till at its count, the HTTP call gave no answer in 30 s, and `/health` was 200. A new account whose only note is over its cap cannot withdraw at all.
3. After an unfreeze, `claim` and `request-status` exited with the saved withdrawal still unmade, though it "goes on".
4. Once, among eight labs on three cores, `tally status` did not pass for about 55 s after `backup resume`. I kept no logs, and it did not repeat.

Not tried: a signer's health (only read), the bindings, mandates captured elsewhere, fees.
