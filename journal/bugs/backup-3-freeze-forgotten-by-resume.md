# backup-3: a confirmed freeze is missing from the operator's record

**Found by** a model that tested backup and restore. It also showed the bug with one command at a time: a freeze that was cut off by Ctrl-C, and repeated after another.

It is the same as [operator-6](operator-6-resume-forgets-confirmed-freezes.md), which has the cause, the fix, the tests and the cost.
