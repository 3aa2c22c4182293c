# audit-1: the audit fails for good after old blocks are given up (open)

**Found by** the fixer of [canal-1](canal-1-giving-up-old-blocks-freezes-every-account-that-used-them.md), and then shown on real processes.

**How it showed.** After `backup resume --give-up-old-blocks`, `tally audit` stopped at block 41 of 198: "block 41 is lost, and the operator has given it up". If the surviving replica had fetched every block first, it passed.

**Cause.** The audit replays the chain from genesis, and the state after the hole cannot be computed without its blocks.

**Fix.** No audit can check the lost blocks. It could go on from a checkpoint after the hole, and say what it left out. There was no time to try that.

**Test.** The known issue's case.
