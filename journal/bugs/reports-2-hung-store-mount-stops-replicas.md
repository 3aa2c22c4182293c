# A store folder whose mount hung held up starts and stops

## Found by

A model that tried other systems' public bug reports on real processes.

## How it showed

With a hung mount there was no alarm, SIGTERM did not stop a replica, and one that restarted never served.

## Cause

Building the folder's client, and asking whether it shares the replica's disk, touched the mount outside the calls that have a time limit.

## Fix

[Everything that touches the folder](../../crates/ledger/history/src/folder.rs) runs on the store's own threads, inside such a call. The default folder is recognized by its name in the listing of the replica's folder.
Each call first asks every file system on the folder's path for its size, from the root down and on one thread at a time, and goes on only once they have answered.

## Tried and wrong guesses

- Time limits alone passed the test and failed on a real hung mount: the replica logged "stopped" and never ended, so it kept its lock and its port. Two of its threads were in `d_alloc_parallel`, behind another process's
  lookup of the same name, and that wait cannot be killed. Asking the mount's root needs no lookup inside it.
- A bounded wait for the keeper at the stop was suggested too. It is not needed: closing the store ends every call, and the keeper now waits for nothing else.

## What remains, and why

A mount can also hang after it has given its size, or lie behind a link. With a FUSE mount that takes a lookup and never answers it, the replica served, and logged "stopped" at SIGTERM.
But two threads stayed in `request_wait_answer`, which no signal ends, and a second replica on that folder found it locked. The process ended once the mount was gone.

- No change within the process can mend that. Any call may be the one that hangs, and Linux ends a process only when all its threads have left the kernel.
- Closing the locks and ports before the exit would not do. `tally up` and the chart start a replica again only once the old one has ended.
- We tried the remaining design, calls in a child process, with a shell and `cat` on that mount. The parent ended while its child hung. As the first process of a PID namespace, which is what a replica is under the chart, it did not end until the mount was gone.
  So no design mends it in a container. Outside one, that design would. It was not built into the product: every read of an old block would cross a pipe, to a pool of children that can hang too.

Forcing the mount off ends the wait, and a store on S3 has no such state.

## Test

`a_store_whose_mount_hangs_raises_its_alarm_and_holds_up_no_start_or_stop` in [disk.rs](../../crates/cli/tests/end_to_end/replicas/store/disk.rs) fails on 71001ba.
For what remains, `test_a_replica_ends_while_a_call_hangs_in_its_stores_mount` in [test_servers.py](../../tests/known-issues/test_servers.py) is expected to fail. It is skipped for a user who may not mount.

## Cost

Each call to a folder store makes one `statvfs` more for each part of its path, which calls at the same moment share. A folder whose path cannot be used is now an alarm, and no longer refuses the start.
