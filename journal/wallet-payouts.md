# Payouts from spreadsheets

**Problem.** `payout FILE` must be safe to run again, and between two runs people open the file, save it in
another form, sort it and mend it. The wallet has to tell the same payout from the next one.

| The payout's name comes from | Fault |
|---|---|
| A progress file, or the file's path | Lost with the machine, and wrong on a second device. Not built |
| A hash of the bytes | Saving with semicolons pays everyone again. Not built |
| A hash of the payments, in order (35a6c1f) | A memo in NFD was another payout (fixed in c5b9b8a). So was a sorted file, or one with a row added |
| A hash of the sorted payments, with a check for overlap (3fd559e) | Chosen |

At 025f967 we paid two rows that came to 3,000, then the same rows swapped, then the same with a third row
of 1. The recipient got 9,001.

Row `n` is paid under the key `NAME:n`, so the ledger's records are the progress file. Keys by content would
let a sorted file carry on, but a row whose amount was mended after it was paid would be paid again. With
positions, a paid row that moved or changed is refused by number.

No hash can tell a mended file from next week's, so with no `--key` the wallet has to guess or ask. It refuses a
file while another payout is unfinished in this wallet file, and also:

| Refuse if a row has | Pays twice when | Asks for a key when |
|---|---|---|
| The account and amount of a payout's payment from the last 4 days (3fd559e) | The edited file comes on day 5, or every amount was mended | A job runs daily |
| The same, from any time. Not built | Every amount was mended: a one-row file, or a wrong tax rate | Anyone's pay is the same as before |
| The account of any payout's payment (chosen) | Two devices start different forms before either has committed a row | Anyone is paid by a second payout |

We first chose 4 days as longer than a weekend and shorter than a weekly payroll. That weighed the two mistakes
alike, and they are not: a refusal costs `--key june`, and a payroll paid twice has to be asked back from each
person. It also leaned on two clocks, the device's and the headers'. A payroll now needs a name from its second
month on. The check reads the wallet's orders from the newest, and all of them if the recipients are new.

## New names, and two devices

`payout may.csv`, then the same with `--key may`, then with `--key May`, paid everyone three times. A new name is now refused
if another payout paid any row's recipient the same amount in the last three days, by the headers' dates, unless `--again` is given.

That check reads the history, so two devices could both pass it before either had paid a row.

| Option | Fault |
|---|---|
| Key a row by its contents and how often they were paid before | A mended amount is another row. The name is in no key, so no other device can finish or recognize the payout |
| Key it by its recipient and a count | With two rows for one person, an added row shifts the count and one is paid twice |
| Give each key a second, hidden part | Changes the record and every wallet's rule for keys |
| Build rows only on the state that was checked (chosen) | The loser's cancelled rows stay in its history as failed |

Both devices race for one nonce, and the loser must read the winner's transaction before it can build again. If that holds
payout rows, the loser cancels its own and checks again. Keys stay `NAME:n`, so older payouts are recognized.

## Reading the file

Ditto marks dropped a row because cells were trimmed before we looked for a line break in them. Each quoted cell is now compared
with the bytes it came from. `1,250` under `amount,memo` is refused unless one of the two is quoted, or the next column holds a
number in every row, some of a length that cannot end an amount. A later run over 121 forms of two payrolls, and 106 of a receipt,
`client.json` and a phrase, found no misreading.

**Amounts** are whole minor units. `1,250` may be 1250, or 1.25 of a major unit, and `12.00` may be 12 or 1200,
so both are refused with their row. `1.25E+06` is refused because the spreadsheet has already rounded it.
This turns away a column that is only formatted with thousands separators. We prefer that to one wrong payroll.

**Other forms of the same file.** We rewrote two payrolls in 126 ways: encodings, separators, line ends, title
rows, spellings of numbers and damaged cells. 79 gave the expected result, 47 were refused with the cause
and its row where there was one, and none was misread. The same exercise on a receipt, `client.json`, a phrase,
a passphrase, the issuer's key and a device key (150 forms) found no misreading either. Before it, we had
moved all of those to one reader that honours a byte-order mark, since PowerShell's `>` writes UTF-16. Spaces
at the end of a passphrase stay part of it.
