# A memo such as `401k` needs quotation marks

**Found by** a model that tested the latest fixes to wallets, on real processes.

**How it showed.** A payroll with the row `ADDRESS,500,401k` is refused, and the error says to quote the cell. 71001ba paid it.

**Cause.** The fix of [counter-2](counter-2-thousands-before-a-word.md) takes three digits before a word for thousands.

**Kept as that fix's cost.** The row has the same form as `ADDRESS,1,250inr`, which 71001ba paid as 1. A refusal that names its remedy is better than a wrong amount, so the fix stays.
Suspecting only digits that begin with 0 would pay `1,250inr` as 1 again. The manual and the changelog's upgrade steps now name the case.

**Test.** `a_memo_that_begins_with_a_month_or_a_year_is_no_end_of_an_amount` shows the refusal.
