# basket-6: a payroll's memo could name a request

**Found by** a model that tested the clients and connectors, on real processes. 71001ba has it too.

**How it showed.** A row of 1 with the memo `hi`, U+001F, `y` was paid. The shop's request `y` for 500 was then refused as paid, and a later payout with that memo passed `--check` and failed with no row named.

**Cause.** `pay` refuses that character, which marks a request's id. The reader of payrolls did not.

**Fix.** It refuses the row, with the same words.

**Left as it is.** The bindings' `Payment` takes such a memo. 71001ba's manual gives that format, and it is an app's only way to pay a request in `pay_many`.

**Test.** A new case in `a_bad_payroll_names_the_row_and_the_cause`, in [formats.rs](../../crates/wallet/store/tests/formats.rs), was seen to fail without the fix.

**Cost.** A payout of 71001ba with such a row must be finished before the upgrade.
