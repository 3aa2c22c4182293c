# Reading a payroll without guessing

## The problem

On 675d7b9a, the row `ADDRESS,12,50 pounds` paid 12 with the memo `50 pounds` (counter-2). Five fixes had each added to a list: of units, of month signs, of rates. And sound files were refused:
a column named `Valutadatum` or `Recurrence` was taken for a currency, as its header holds `valuta` or `currenc`. So were `1312500.0`, full-width digits and a row of totals.

The lists failed in two ways. A miss in the list of units paid a wrong amount. A hit in the list of headers refused a good file. The rule that came of it: a list of words may only turn a refusal into a reading, and only with a second check behind it.

## A comma after the amount

A split amount makes its row one cell longer, so it shows, unless the writer also left out a last cell. Only those rows are in doubt, and nothing in the text after the digits can settle them.

| Option | Verdict |
|---|---|
| More units | No list holds `net`, `brutto` and `per hour` |
| Refuse any cell that begins with a digit | It refuses `2027-05 salary` and a column of ISO dates, which no spreadsheet quotes |
| Refuse one to three digits | Built first. `12,5000`, as a database prints money, still paid 12 |
| **Refuse any digits but a date** | Built. A year and a month count as a date. A memo such as the invoice number `1042` needs quotation marks, semicolons or `--total` |

Three things settle the doubt without a guess: an address that stands after the amount, since a split would push it out of its column; a date of three numbers, which no amount ends in; and `--total`, which the other reading cannot match.
A column that numbers every row from 0 or 1 is also kept. The rule "all numbers, and one has four digits" is deleted: it paid 12 for `12,50` beside an invoice number 1042.

The cost is that `12,12 March` and `25000,5月工资` need quotation marks, semicolons or `--total`.

## Totals

The first idea was that a row with no address is a total if it equals the sum. But salaries of 100, 250 and a last one of 350 whose address is missing would then drop a payee in silence.
So the row must also say that it is a total, by a whole word at either end of a cell, or be the last row and hold nothing else. A label that is not listed is refused, with the way out.

## Currencies

A header must hold a word that ends in one for a currency, and its column must hold no digit. That tells the Italian `Valuta`, a currency, from the German, a value date.

## Amounts

`1312500.0` is how pandas prints a column of whole numbers that had a gap. `12.00` stays refused, since it is how 1,200 minor units are written. Full-width characters are mapped by their block alone: NFKC would make 122 of `12²`.

## Files as people save them

Two sample payrolls were written again in 133 ways, with other separators, encodings, title rows and spellings of numbers and dates, and given to `payout --check`. 86 gave the expected result, none was misread, and 47 were refused with a cause.
Three of those refusals were wrong: one currency in two spellings, such as `EUR` and `ＥＵＲ`, counted as two. That is mended. `9.80E+02` stays refused, since a spreadsheet rounds what it shows so. `980,13 May 2027` needs one of the ways out.
