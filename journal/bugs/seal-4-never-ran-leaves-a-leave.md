# seal-4: `--never-ran` on a running network leaves a leave to begin it

**Found by** a model that tested the fixes to keys and controls. The fix of chain-8 caused it.

**How it showed.** The flag was given by mistake after an upgrade. After the loss of every disk, a plain `tally status --wait` began a second chain.

**Cause.** The leave was spent only while `status` waited for a network that was unwell.

**Fix.** A folder spends it whenever it is served a block.

**Test.** `a_folder_that_sees_a_block_keeps_no_leave_to_begin_the_network` fails without it.

**Cost.** None.
