# Running clusters on one machine

The demo, `tally up`, the benchmark and the end-to-end tests share one supervisor of real processes.
Several run at once, and they kill and restart nodes all the time.

## Ports

A node's port is written into its peers' folders before it starts, and must still be free after a
restart. We made 4 clusters of 16 ports each, 1,000 times, on a busy machine:

| How ports are picked | Trials in which two clusters got the same port |
|---|---|
| Bind port 0, note the number, close | 104 |
| Bind a random port below the ephemeral range, set `SO_REUSEADDR` afterwards, and keep the socket | 0 |

The first assumes that no node has started listening yet, which is its worst case, but a killed node's
port is just as exposed. The second works because Linux lets the node listen on a port that is bound but
not listening if both sockets allow reuse, while another cluster, which binds before allowing it, is
refused. We also thought of giving each cluster its own 127.x.y.z address, which needs no reservation
but makes every printed address look strange.

## No process left behind

Killing children on drop does nothing if the supervisor itself gets SIGKILL. `PR_SET_PDEATHSIG` fires
when the parent *thread* ends, which under Tokio can be any moment, and needs `unsafe`. So each child's
standard input is a pipe from the supervisor, and `--supervised` makes it exit when that closes. Children
have their own process groups, so Ctrl-C reaches only the supervisor, which stops gateways before the
replicas that they need in order to drain.

A panic aborts a server. Tokio would otherwise end one task and leave a node that answers pings and does
half its job, which is worse for its peers than a dead one.

## Testing the 60th block

On real processes a test cannot choose the block that a transaction lands in, so aiming one at
reference + 60 would be flaky, and "it commits if it was in time" would assert nothing. We order one batch
with a transaction for each of 63 consecutive reference blocks. Wherever it lands, one is exactly 60 blocks
old and one is 61, and every verdict is checked. The race tests likewise require that the audit counts
rejected transactions, so they cannot pass by a gateway stopping the loser early.
