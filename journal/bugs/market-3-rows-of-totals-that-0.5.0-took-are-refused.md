# market-3: Rows of totals that 0.5.0 accepted are now refused, even with a matching `--total` (open)

**Found by** a model that tested the fixes to wallets and shops. This is its report. No fix has been tried, and [the known issues](../../docs/known-issues.md) lead to its test.

**Rank** 3. Nothing is paid, and the error gives a way out. **0.5.0** does not have it: it came with 463e5cc3. Seen on 6ed0996b.

**Promise.** docs/merchants.md: a row of totals "has no address and a label such as `Total`". The manual's new exception does not cover these rows.

**Steps.** End a payroll of 500 and 700 with one of these rows, and run `payout --key may --total 1200 --check`:

- `All,Total,,1200` under `dept,name,address,amount`
- `Total payroll,,1200,two employees` under `name,address,amount,memo`
- `Sum of amount,,1200` under `name,address,amount`

**Got.** Each is refused with "the address is missing", in 2 of 2 runs. 0.5.0 accepts all three, and the control passes.

**Cause** (read). `Label::of_row` in payout/totals.rs looks only at the row's first text, and drops a doubtful label if other text follows. `of_cell` takes "sum" with other words for no label.

**Fix.** Take a plain label from any cell, and a doubtful one when `--total` matches. Document the forms that stay refused.
