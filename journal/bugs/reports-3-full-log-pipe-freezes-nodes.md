# A node whose standard error was a full pipe froze at its next log line

## Found by

A model that tried other systems' public bug reports on this one.

## How it showed

With each replica's standard error a pipe that nobody read, a change of leader froze all three, and no payment committed until the pipes were read again.

## Cause

The thread that logged also wrote, at times while it held the lock of the replica's status. Only a write that *failed* was handled.

## Fix

[One thread](../../crates/net/node/src/logs.rs) writes every line, from a bounded queue. Lines that find it full are dropped, and counted in `tally_log_lines_dropped_total`.
A process's last error and a panic's report go the same way, and it waits at most two seconds for the queue before it ends.

## Tried and wrong guesses

Moving only the logger off the thread would have left a replica that fails or panics stuck in its last message, alive and doing nothing.
`tracing-appender` was not taken, since those messages do not pass through the logger and need the same queue.

## Test

`a_replica_whose_log_nobody_reads_serves_and_stops` in [faults.rs](../../crates/cli/tests/end_to_end/replicas/faults.rs). On the earlier program the replica never serves.

## Cost

One more thread. A process that is killed may lose the lines of its last moment.
