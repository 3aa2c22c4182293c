# market-2: A payroll still silently leaves out a payee whose name looks like a total (open)

**Found by** a model that tested the fixes to wallets and shops. This is its report. No fix has been tried, and [the known issues](../../docs/known-issues.md) lead to its test.

**Rank** 1, as books-12, of which this is what 463e5cc3 left. It needs the same coincidence of amounts. **0.5.0** has the first form too; the second was not run on it. Seen on 6ed0996b.

**Promise.** docs/merchants.md: "Any other row without an address is refused, since it may be a payee", and a file that can be read in two ways is refused.

**Steps.** Run `payout --key may` on either file:

```
name,address,amount,memo        address,amount,memo
Ann Lee,tally1...,500,May       tally1...,500,Bonus
Bo Day,tally1...,500,May        Soma,500,Bonus
Total Fitness,,1000,May         tally1...,500,Bonus
```

**Got.** Exit 0 with 2 payments, and no word of the third payee. 2 of 2 for each (`--in-address` is the second). The controls, "City Fitness" and "Sara", are refused.

**Cause** (read). `Columns::read` in payout/sheet.rs ignores cells that payments share, such as the memo "May", though they suggest a payee. A `Doubtful` label in the last row then passes. `Label::of_row` makes any label in the address's cell `Plain`, even one of `NAMES`.

**Fix.** Keep `Doubtful` in the address's cell. Refuse a doubtful row that shares a payment's text, or accept it only when `--total` confirms it.
