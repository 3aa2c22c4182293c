# trail-25: a repeated veto read as a veto

**Found by** a model that tested the other testers' leads.

**How it showed.** A second `recover veto --key veto` exited with 0 while a new recovery was pending.

**Cause.** A repeat gives the first commit, whatever has happened since.

**Fix.** A repeat of a veto reads the account, and is refused while a recovery is pending. The command, the server and the bindings share that.

**Test.** `wallets::ways_in::a_veto_under_a_used_key_is_refused_while_a_recovery_is_pending`.

**Cost.** Such a repeat needs the network.
