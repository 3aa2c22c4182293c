# operator-9: `replicas add` and `remove` cannot be repeated after a Ctrl-C

**Found by** a model that tested the operator's tools.

**How it showed.** A repeated `add` added a second replica on the same host, and the first one's folder could not start. A repeated `remove` refused, and left the replica in the operator's list.

**Cause.** Each command's last local step came after the confirmation, and a repeat never reached it.

**Fix.** `add` records its hosts and replicas in `keys.json` before it orders, and a repeat with the same hosts goes on with those. If the charter names another key than the folder holds, because an earlier try's order landed late, it makes a new one.
`remove` accepts a replica that is only listed, or already retired. Every confirmed charter is written to all the folders beside the operator's.

**Tried and wrong guesses.** The report suggested recognising a member "at that host that has never voted". Several replicas on one host are allowed, and the operator cannot ask one that has not started.

**Test.** `adding_and_removing_a_replica_can_be_killed_at_any_step_and_repeated` fails on 71001ba.

**Cost.** None.
