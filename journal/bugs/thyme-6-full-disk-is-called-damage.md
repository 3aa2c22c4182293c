# thyme-6: a full disk raised a false alarm of damage

**Found by** a model that tried other systems' public bug reports.

**Cause.** The repair takes a record of the log's index for a torn write if its error is `UnexpectedEof`. Borsh turns that into `InvalidData`, so a record that ended inside one of our own fields counted as damaged.

**Fix.** The decoder notes whether a read has met the end of the file. Matching Borsh's message would have been shorter, and would break in silence with its next version.

**Test.** `a_stopped_index_that_is_short_is_not_damaged_and_one_with_a_wrong_byte_is` already cut the last record at every byte, but asked only the tool for stopped logs. It now asks for the alarms too.
