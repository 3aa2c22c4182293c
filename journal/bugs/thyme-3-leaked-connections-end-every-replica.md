# thyme-3: a monitor that leaked connections ended every replica

**Found by** a model that tried other systems' public bug reports.

**Cause.** `axum::serve` takes any number of connections, and gives hyper no timer, so none ever times out. The probes, the metrics and the live page used it bare. `wallet serve` had a bound and no timer, so leaked connections shut its callers out for good.

**Fix.** One function now serves every HTTP/1 port, and replaces the wallet's own listener. A monitor's port has 32 places and closes a connection after one answer, so a leaked one costs nothing. A wallet's port keeps connections, and closes one that has been idle for two minutes.

| Considered | Why not |
|---|---|
| Keep-alive and a time-out on the monitors' ports too | A leak that is quicker than the time-out would fill the places. Probes would then fail, and the supervisor would end the replica just the same |
| Closing the oldest connection when a new one needs its place | It may be one on which a payment is just being sent |

**Cost.** Each scrape over TLS makes a handshake. A caller that opens connections and sends nothing can still delay a monitor's port, though no longer the node.

**Test.** `leaked_connections_are_bounded_and_give_up_their_places`, in virtual time.
