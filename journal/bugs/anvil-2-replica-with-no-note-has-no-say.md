# anvil-2: a replica with no recent note has no say in an outage

This describes 675d7b9a. [Leaps](../leaps.md) have since replaced its rule and its tests, and closed what remained.

**Found by** a model that tested the core. It is a gap in the fix of [ledger-2](ledger-2-dates-ahead-at-a-restart.md), and 71001ba has it too.

**How it showed.** One replica had been stopped for over five minutes, and its date was right. The other two rebooted 200 s ahead. The chain clock counted that, and a note was taken back 6 s into a window of 150 s.

**Cause.** Once a majority had notes, the other dates were left out.

**Fix.** If such a date shows an outage that is shorter by over a minute, the leader waits for the operator's date, as it does after a long one.

**Weighed, and not built.** Letting that date overrule the notes needs no operator. But it may have been behind all along, and one wrong date would then shorten a real outage.

**Test.** `a_date_with_no_note_has_the_operator_judge_two_that_jump_a_little` in [outages.rs](../../crates/ledger/replica/tests/rules/outages.rs) fails without the fix.

**Cost.** With one such date behind, a network whose machines were off for one to five minutes no longer comes back by itself.
