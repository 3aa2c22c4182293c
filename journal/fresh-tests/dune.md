# dune's report on 9177c209..43c0d8cd

A model that had written none of the code tested the fixes to a shop's books and to policies.

## Finds

| Find | Rank | In 9177c209 | What happens |
|---|---|---|---|
| dune-1 | 1, needs two losses | Worse there, as the partner learns nothing | The partner keeps the first loss's `statements_void_after`, so a take-over changes the answer |
| dune-2 | 1, rare | No | `join` with another account's kit, or `restore` of a member's own wallet, onto a file whose `join` was cut off exits with 0. The file is still the first account's, and pays from it |
| dune-3 | 3 | No | After a loss of blocks, a given-up webhook's cursor fails every closing as `unknown_cursor`, and no file is named |

Each repeated, and each passes with `--control`.

## What ran and held

**The books matched to the unit** in four runs of keeper's `storm.py` and `check.py`: 20,341 calls and 967 sales, under kills, SIGTERM, power loss of one or both, pauses, frozen disks, restores, a dead prover and cuts. The checker raised two things:

- 48 look-ups of a request gave 404. Each was during a cut of the pair, or within 0.5 s of its end, which shops.md allows.
- One key read 404 and was then paid. Both servers still ran 0.5.0 then. In that run only one server was ever upgraded.

| Also | Result |
|---|---|
| keeper's `ls.py` (a pair, closings, two losses), 5 seeds | Right |
| keeper's `pl.py` (355 power cuts under commands) and `h.py ruled` (1,500 mandates) | Right |
| 700 to 1,500 withdrawals beside 240 sales: plain, with the prover and the server killed, and with 3,072 more notes | Statuses, verdicts and statements agree with a restored file. In the last, 0.5.0 read the same balance |
| The same under a balance cap and a fee | The balance agrees with a restored file. My checker flagged 51 requests. The six that it printed read `open` after a 409 or 400, as a payment that waits over the cap would make them. I did not go through the rest |
| Withdrawals through two losses, on three devices | As in 9177c209 |
| Heirs: a clerk, the same heir twice, the maker, a rotated member (refused), and three recoveries and a veto after 255 rotations | Right |
| Overdrafts of a clerk and a till, in a batch, a list and a mandate; withdrawals by a till at its count | Refused or answered at once, and the list's keys stayed good |
| Certificates: for an unopened account, for one day, added twice | Right |
| A protected `restore` cut off once or twice, with a payment or a rotation before the repeat | It finds the payment to the lost rotation |

## Not tried

Outside signers (birch-3, birch-5), midnight (birch-4), cursors of 0.4.0, `/health` on a slow link, an heir's server, proposals with a threshold, pair-1's three cases one by one, the bindings, and an earlier load script. The machine's load was over 140 when I looked, so I judged no timing.

## Leads

- Seen once: a payment over both the tier's daily cap and the balance fails as `overdraft`, and not `over_limit` as TI3 says. The kernel judges the balance before the tier, so policy-8's fix does not reach it. Not run on 9177c209.
- Read only: `send_losses` sends nothing while `count_lost` is 0, so `statements_void_after` is not shared if a closed period lost only claims.
- Read only: a closing that 9177c209 left cut off has no entry in `period_ends`, so its repeat would say that a later closing has its rows. 0.5.0 makes no such drafts.
- Read only: `forbidden_voids` ignores `until`, so a cancel just after midnight may answer `unknown` for yesterday's count.
- Read only: a repeat of `recover start` opens the old file, and does not finish its search.
- Read only: a void that carries a revocable note takes its short deadline, so behind a slow pool a run of voids may expire often.

My other scripts are in k, and their logs in w.
