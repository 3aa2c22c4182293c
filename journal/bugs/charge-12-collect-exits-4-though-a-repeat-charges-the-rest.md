# charge-12: `mandate collect` exited with 4 although a repeat charged the rows that it left

**Found by** a model that tested holds and mandates.

**How it showed.** Two rows were over the biller's balance cap. The command exited with 4, and charged them once there was room.

**Cause.** Only `unknown` and `unavailable` counted as open.

**Fix.** So does each refusal by a tier, a policy or a signer, and a mandate that has not begun. A period that is captured or has expired still gives 4: a script that repeated until the next one opened would charge that under the old name.

**Test.** `a_row_that_a_cap_or_a_signer_holds_up_stays_open_and_one_over_its_mandate_does_not`, beside the command.

**Cost.** None.
