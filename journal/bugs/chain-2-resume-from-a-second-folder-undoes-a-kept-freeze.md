# chain-2: a resume from a second folder lifts a freeze that the backup holds

**Found by** a model that tested the fixes to the chain's history and the operator's commands. The first fix of [operator-6](operator-6-resume-forgets-confirmed-freezes.md) caused it.

**How it showed.** A second copy of the operator's folder had only run `control show`. Its resume unfroze an account that the first copy had frozen later, in a block that the backup held.

**Cause.** The record numbered the controls that it had seen upward from the ledger's serial, and those numbers overruled the next real ones.

**Fix.** No entry is numbered above the serial that was seen. To leave room below it, controls are ordered under multiples of 2^20.

**Tried and wrong guesses.** Asking the restored ledger for its serial looks simpler. But a held replica may not have replayed its log yet, and would give too low a one.

**Test.** `a_folder_that_has_only_looked_overrules_no_later_control`, a random search.

**Cost.** Serials in `keys.json` and `GetRules` are large numbers.
