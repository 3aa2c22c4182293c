# rollout-5: removed replicas fail the status in every other folder

**Found by** a model that tested upgrades and credentials.

**How it showed.** After `replicas remove`, a monitor's folder and a second copy went on asking the removed replicas.

**Cause.** A folder took added and moved replicas from the charter, and dropped none.

**Fix.** The listed replicas are those of the charter. `replicas add` stores a newcomer only after its order, which deletes the code that took a failed one back.

**Tried and wrong guesses.** Sparing the replicas that this folder is adding would have kept a failed addition in the status.

**Test.** `random_commands_from_two_copies_leave_equal_lists_and_working_payments`.

**Cost.** None.
