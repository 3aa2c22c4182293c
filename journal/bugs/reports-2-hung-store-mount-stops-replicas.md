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
  lookup of the same name, and that wait cannot be killed. Asking the mount's root needs no lookup inside it. A mount that hangs in the middle of a call, or a link that leads deep into one, can still leave such a thread until the other process goes.
- A bounded wait for the keeper at the stop was suggested too. It is not needed: closing the store ends every call, and the keeper now waits for nothing else.

## Test

`a_store_whose_mount_hangs_raises_its_alarm_and_holds_up_no_start_or_stop` in [disk.rs](../../crates/cli/tests/end_to_end/replicas/store/disk.rs) fails on 71001ba.

## Cost

Each call to a folder store makes one `statvfs` more for each part of its path, which calls at the same moment share. A folder whose path cannot be used is now an alarm, and no longer refuses the start.
