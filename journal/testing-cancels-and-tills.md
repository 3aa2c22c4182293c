# Testing cancels, tills and a busy account

A model that wrote none of it tested [whose cancel passes](whose-cancel.md), [the till's rule on fees](bugs/tansy-2-stolen-till-empties-the-account-through-fees.md) and [the busy account](one-busy-account.md) on real processes, before their release.
It lost one accepted payment that it should not have, which is mended. No money was made, lost or paid twice.

| Bug | Rank | State |
|---|---|---|
| [cedar-1](bugs/cedar-1-cancel-of-a-list-ends-anothers-accepted-payment.md): the cancel of a list ended another device's accepted payment | 1 | Mended |
| [cedar-2](bugs/cedar-2-a-memo-passes-for-the-issuers-own-money.md): a payment of 1 can pass for the account's own money | 3 | Open |
| [cedar-3](bugs/cedar-3-a-replica-that-cannot-fetch-jobs-gives-no-reason.md): a replica that cannot fetch jobs gives no reason | 3 | Open |

[The new scripts](testing-cancels-and-tills) run like [the earlier ones](testing-reservations.md#method), whose folder they need on their path. "Old" is release 0.6.0.
All shared four cores of a machine whose load average was 30 to 830, so the counts are sound and the times say little. Each row is one run.

## Accepted payments

| Script | What was tried | What happened |
|---|---|---|
| `devices.py new` | Another device acts in 19 ways after `accepted` | Two were not paid: the one whose own key it cancelled, and cedar-1 |
| | The same after the fix | Only the first |
| `devices.py new old` | An old device acts in the first 14 of those | All paid. One phone stayed for its receipt |
| `devices.py old new` | An updated device does, beside an old phone | Lost only to the cancel of another key, as the manual says |
| `again.py`, with each release | The same phone opens again, in 13 ways | Every answer was true. Each release cancels its accepted payment |
| `tills.py rivals` | A till of each release claims, refunds, gives up, tries to pay, cancels its refund or withdraws a request | All 12 payments of the owner were made |
| `once.py when_ready` | With no gateway, nine replicas emptied in turn, each the moment that the last was ready | 198 accepted, none lost. Each was ready in under 2 s |
| `once.py unwritable`, `only_the_dead` | A replica that cannot fetch the jobs | None of 198 lost. It is unready until the reservations end or the peer returns, and not for good |
| `faults.py replicas`, `leaders` | Those faults under load | 2,322 and 2,273 accepted, none lost |
| The script of larch-4, with 120 s to live | Links that narrow to 1 Mbit/s, and can still carry the payments | 208 accepted, none lost. An earlier run gave no verdict, since only 24 were accepted |

**What `order_keys` shows.** This is from reading the code. The filter is keyed by a secret that no server has, and has nothing of an amount or a memo, so P6 holds.
It does show that two attempts carry one order, about how many orders a transaction has, and that a wallet is of 0.6.0 or earlier. Replicas see that of reserved payments, and gateways of all. The page on security now says so of gateways too.

## Tills

| What was tried | What happened |
|---|---|
| `tills.py fees`: each release, with and without a fee and a `daily_amount`, refunds 197, 198, 200 and 1 of 200, and 1 of 1 | Only those above the sale less its fee failed, and only under a fee with no daily amount. A new till heard `forbidden` at once, and an old one gave up in its time |
| `tills.py mixed`: the same in an upgrade, with a prover of each release | The same, in two runs. The old prover alone lets an old till refund whole sales, as expected. Every answer matched the balances |
| 120 rounds against the kernel, with fees of 0.01% to 100%, and witnesses with no tiers, no officers, a later day, a doubled sale or another role | The account never lost. It is now the test `no_round_of_a_thief_with_the_till_costs_the_account_whatever_his_witness_says` |
| `tills.py ones`: sales of 1, with a `daily_amount` of 20 | The shop lost all 20. The fee on 1 is 1, so **the bound is the whole daily amount**, and not 1.5% of it. The manual now says so |

## Servers that are killed

| Script | What was tried | What happened |
|---|---|---|
| `shop.py` | A file takes 25,000 sales under 0.6.0, and 100,000 more through 83 kills, with 744 payments and 636 refunds that are each given twice | Each sale was one event, and every post of it was the same. The balance was exact. All 1,250 duplicates were named, and 1,000 sales were found by note and by request |
| | The file of 0.6.0 is opened by today's program, and by 0.6.0 again | The same statement, and it stays at version 9 |
| | 0.6.0 opens the file once it has piles | It refuses version 10, and changes no byte. Restored by 0.6.0, the account has the same statement |
| `bank.py` | 4,555 mints, redemptions and top-ups, each given twice to either of two servers, through 60 kills | Each was made once and had one event. The supply, both balances and the payee's were exact |
| | 0.6.0 opens that issuer's file | It opens, with the right balance, but calls the file damaged when asked for the statement |
| `old_issuer.py` | 0.6.0 gives the same mints, racing the server or on a copy of its killed file, also with `--again` | It heard `committed` or `key_reused`. The supply was exact after 720 mints |

## Changed tests

The second reading is in the entries on [CI](changed-tests-0.7-ci.md#a-second-reader), [old upgrades](changed-tests-0.7-mender.md#a-second-reader) and [reservations](changed-tests-0.7-keeper.md). No limit, timing or seed was eased. Three changes were in no such list:

- `a_disk_of_any_size_is_shown` moved with its code, and checks the share in place of the gauge.
- Two tests of the lead call `poll_successor` where they called `poll_nearer`, which it has taken in.
- The independent check upgrades role by role, where its order was random. That is narrower, and is [the order that the manual requires](bugs/birchwood-2-the-check-upgrades-in-a-forbidden-order.md).

## Not tested

Wallets of 0.5.0, a closing or a loss of blocks in a file with piles, a pair of shop servers, and a power cut under a wallet file. No run had a new prover beside an old gateway, which the upgrade's order avoids.

## Wrong guesses

The first cases of "cancel another key" did nothing, since a file cancels only a key that it has been given. And two of three replicas cannot restart while the third is down, so the dead peer needed five.
