# maple: the recent changes to wallets, on eb5e6ec3

A model that had written none of the code tested the fixes to wallets.

They pass ruff, and each `--control` passed.
Each showed at least twice. Causes were read, and not confirmed by a patch.

## Finds

| | Rank | What | In 0.5.0 |
|---|---|---|---|
| maple-2 | 1 | A late repeat of `mandate collect`, or an unopened biller's one slow call, charges the next period, whose own run is refused | **No** (the repeat; `--unopened` not run) |
| maple-6 | 1 | After harbor-3's 503, a look-up gives the unshared later expiry and its link; `expired` turns `paid` | Not run |
| maple-5 | 1 | After a lost withdrawal, a pair's take-over turns `late` and `withdrawn` into `paid` | Not run; not in 9e42919a |
| maple-3 | 2 | Unfinished refunds cost by their square: 1,500 take 1.3 GB and 4 to 7 s at the next start | **No** |
| maple-4 | 2 | A hold of 1 s on a slow link makes the payments behind it fail | **No** |
| maple-1 | 3 | A crashed file's journal ruins a backup if only requests were made since, and also a newer copy | Yes (the backup) |

## The reruns, once each

| Script | Verdict |
|---|---|
| keeper-4, keeper-5, keeper-8, keeper-9, keeper-10 | RIGHT. In keeper-4 and keeper-5 the request reads 404 after the loss (keeper's lead 2) |
| harbor-2, harbor-3, harbor-4, harbor-5, harbor-6, harbor-8 | RIGHT. But see maple-5 for harbor-2, and maple-6 for harbor-3 |
| harbor-1 | **No verdict (exit 2).** It asserts a 200, and the withdrawal now gives the intended 503, "upgrade it first". The script needs that step changed |

## What held

| Trial | Result |
|---|---|
| keeper's pair load and checker, 60 s, 2,916 calls: 5 cuts, 3 prover outages with a power loss, a pause, a kill | No key paid twice, late or after a cancel; the money added up. 53 404s for requests, all around cuts (a documented limit). One later expiry was dropped (lead 1) |
| The same through a rolling upgrade from 0.5.0, 90 s, 3,572 calls, with stops, pauses, prover outages and power loss | One 404 for a key that was then paid. The server that gave it still ran 0.5.0 (as books-18). Otherwise clean |
| Saved approvals, with the approver killed: resumed, cancelled by either side, past the give-up time, and finished by another device | Paid once or not at all, as due |
| A run's charge that is cancelled before or after its give-up time, and then a kill | Stayed cancelled |
| Kills at each sync after an upgrade, with 0.5.0's backup put back and opened by 0.5.0; the same after `passphrase` | The backup always worked |

I saw no payment made twice, or after a confirmed cancel.

## Leads

Seen, with no script:

1. During a cut, a server that had never heard of an id made it anew with a later expiry (200), though its partner had already called it `expired`. The pair dropped that expiry. Paying that link should give `expired` and then `paid`.
2. On an account that has never had money, a cancel of a waiting charge answers `overdraft`, as does the charge.

Only read:

3. On such an account, a cancel that comes just after a capture is doomed as `HoldEnded` ends as `Withdrawn`. `cancel` takes any `Failed` for success, while `capture_each` gives the charge again, for the next period. The window is one read.
4. `partner_is_old` starts as false, so a server that restarts while its 0.5.0 partner is away confirms withdrawals (harbor-1).
5. An `extending` mark stays after a refusal or a crash, so a later repeat without the partner may get an old expiry, or 503. Two extensions at once share one mark.
6. A follower's wait for a leader still does not count towards the give-up time (keeper's lead 6).
7. A pool's queue, or a signer, that takes longer than a hold should act as in maple-4.

Not tried: taking turns beyond what the pair load does, signers, fees, payouts, and the bindings.
