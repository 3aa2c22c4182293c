# rollout-9: a renewal from a second copy stops payments

**Found by** a model that tested upgrades and credentials.

**How it showed.** One copy began `replace pool`, and another did it in full. `renew` in the first then handed out its own `pool-1.key`. The provers called every witness bad, and `tally status` passed.

**Cause.** Pool keys are filed by number, and the check of a folder's keys passed over them. A running prover took whatever its files held, and compared them with the charter only when a link opened.

**Fix.** Each command that hands out a prover's folder refuses if that has numbered pool keys and lacks the one in force. A running prover forgets no pool key, and raises an alarm while its files lack the one in force. That also covers a copy that is offline, and folders that are copied late.

**Tried and wrong guesses.** Checking the operator's own keys is not enough: after the right key is copied there, the provers' folders beside it still hold the wrong one. Naming files by public key would be a new format, which provers of 0.5.0 do not read. Writing a renewal's files into a fresh folder would silently break every script that copies `net/NODE`, as the manual says to.

**Test.** `a_pool_key_that_never_came_into_force_is_not_handed_out`, `a_prover_whose_pool_key_is_overwritten_proves_on_and_raises_an_alarm`, and `random_commands_from_two_copies_leave_equal_lists_and_working_payments`.

**Cost.** None on a sound network. A bad witness is also tried against each overwritten key.
