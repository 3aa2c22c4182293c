# backup-21: the name of a stray object in the store sizes a buffer

**Found by** a model that read the code.

**How it showed.** Only in a unit test. With an object named by a large number in a segment's folder, examining that segment asked for memory up to that piece, and the process aborted. A save or restore examines one when two copies differ.

**Cause.** Every number counted as a piece.

**Fix.** A number beyond the longest segment names no piece.

**Test.** `a_stray_objects_name_sizes_no_buffer` fails without the fix.

**Cost.** None.
