# A repeat of `mandate collect` under another spelling charged the next period

**Found by** a model that tested the clients, from reading the code.

**How it showed.** A run under `May` charged a mandate. Once the next period had opened, the same run under `may` or `May ` charged that too.

**Cause.** Payments, lists and payouts look for a key that differs only in capitals or outer spaces. Charges did not, and the payments' check would not have matched, since a later period makes another action.

**Fix.** A typed charge takes the key under which its mandate has been charged, or is being charged, if that is another spelling of its own. It is then an ordinary repeat. `--again` keeps the key as typed.

**Test.** `hold_ends::a_run_under_another_spelling_of_its_name_charges_no_later_period`.

**Cost.** `capture`, `mandate charge` and `mandate collect` read the file's committed keys once, as a payout does. The HTTP API and the bindings take keys as they are, as they do for payments.
