# harbor-6: a file that read a withdrawal under 0.5.0 dates it by its last void

**Found by** a model that tested the fixes to a shop's books.

**How it showed.** Both servers of a pair voided one request. A third device read that under 0.5.0, was updated, and called a payment between the two voids in time.

**Cause.** Each cancel makes a void of its own, so that it ends any new try. A withdrawal went the same way, and 0.5.0 keeps a key's last void.

**Fix.** Any device's void ends a withdrawal, so the ledger has only one.

**Test.** `a_request_that_two_devices_withdraw_is_voided_once`.
