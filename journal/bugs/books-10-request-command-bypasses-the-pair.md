# books-10: `tally wallet request` bypasses a pair, so one id gets two amounts and a take-over loses requests

**Found by** a model that tested a merchant's work.

**How it showed.** The command gave one id two amounts on the two servers.

**Cause.** It wrote to the local file.

**Fix.** `request` goes through a running server, and `request-status` is answered by the leader.

**Test.** `the_command_makes_its_request_on_both_servers`.

**Cost.** None.
