# serial-6: two copies of the operator's folder outbid each other until both time out

**Found by** a model that tested the fixes to keys and copies of the operator's folder. The fix of keys-1 made it much likelier.

**How it showed.** Two copies each replaced a dispatcher's key at the same moment. With blocks of 250 ms both failed within three tries, once after 55 charters.

**Cause.** A retirement needs two serials in a row. Each command took the other's second, and both tried again after the same pause.

**Fix.** A command whose charter has lost its serial says so, and waits a random time longer than its usual pause (`charters.rs`). In two reruns all 33 pairs succeeded.

**Test.** `a_change_whose_serial_another_copy_has_taken_stands_back_and_then_holds` fails without it. It shows that the loser stands back and then succeeds. The race itself was shown only by the reruns.

**Cost.** The loser waits 8 to 16 more block intervals.
