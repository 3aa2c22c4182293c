# anvil-1: dates that come back right at a reboot move the chain clock by their old error

This describes 675d7b9a. [Leaps](../leaps.md) have since replaced its rule and its tests, and closed what remained.

**Found by** a model that tested the core. It is a gap in the fix of [ledger-2](ledger-2-dates-ahead-at-a-restart.md), and 71001ba has it too.

**How it showed.** The replicas ran three days behind, and rebooted with the right date. The operator's right date bore out an outage of three days, and a note with a window of two was taken back after 7 s. With dates that stayed ahead, a real outage counted as none.

**Cause.** The operator witnessed only the end of an outage. Its start was the last header's date, which is the replicas' own.

**Fix.** Each replica notes in `chain-clock` the date that the operator last gave it, with the chain clock of that moment. That gives the operator's date at the last block, which [replaces the header's](../../crates/ledger/replica/src/rules/outage.rs) if it is later by more than a minute and a thousandth of the note's age. Replacing it in both directions caused [ferry-2](ferry-2-one-wrong-date-of-the-operator-is-kept.md), so with dates that stay ahead a long outage is still counted short.

**Weighed, and not built.** A noted offset between the two dates would go stale when the replicas' are put right while they run. Always going by the note would add weeks of drift to an outage whose dates are all right.

**What remains.** A leader whose machine has never had the operator's date still goes by the header's. It then sees just what a real outage would show it. `dates_that_are_put_right_before_the_operator_has_given_one_are_not_counted` is expected to fail.

**Tests.** `dates_that_are_put_right_as_every_machine_restarts_do_not_move_the_chain_clock` in [faults.rs](../../crates/cli/tests/end_to_end/replicas/faults.rs) and `the_operators_earlier_date_replaces_a_header_that_is_behind_unless_drift_could_part_them` fail without the fix.

**Cost.** If the operator's date was ahead when it was last given, and is right after a long outage, that is counted short by the error. The two cases look alike, and this way no window ends early.
