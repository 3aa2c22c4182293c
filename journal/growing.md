# Growing from `tally up`

## The problem

Writing the page showed that there was no way to follow it. `tally up` puts every node on loopback, and a network's hosts had to be all loopback or none.
So the first `credential issue prover --host 10.0.0.2` was refused, and the only way to a second machine was a new network, without the money. Behind that stood four more faults:

| Fault | Now |
|---|---|
| `tally up` restarts whatever ends, so it would run a moved replica again from the spare folder, and a revoked gateway for ever | It runs only the nodes on its own host, and looks again when one ends |
| It refused to start once any node was on another machine | It refuses only when none is left on its own |
| No command or file gave a node's process, so one could not be restarted by name | `pids/NODE` |
| Its live page kept the first list of nodes, and `--public-host` put its name on other machines' gateways too | The page reads the list every 5 s, and only loopback addresses are replaced |

## Options

| Option | Verdict |
|---|---|
| Listen on every interface by default | No. A first try on a laptop should open no port |
| Have `tally up --host` rewrite an existing network | No. The addresses are in the charter and the register, so it would repeat `replicas move` and `issue`, and need a stop |
| **`--host` for a new network** | Built. Growing then takes only commands that exist |
| **Let a loopback network take nodes on its own machine's address** | Built, for those who did not plan. Both kinds of node can dial that address. Other machines are refused until every replica and dispatcher has left loopback |

## Following the page

`lab/grow` takes the page's steps on three network namespaces, while eight wallets pay one after another. These are dev builds on four shared cores.

| Begins with | Paid | Failed | Median | Slowest | Audit |
|---|---|---|---|---|---|
| `tally up --host` | 2,048 | 0 | 129 ms | 576 ms | clean |
| `tally up`, on loopback | 2,883 | 0 | 129 ms | 615 ms | clean |

The payee's balance equalled the payments in both. That is under 50 payments a second, from wallets that start anew for each. A bucket as the store, and real machines, were not tried.

## A wrong turn

The first draft emptied the first machine, and revoked its gateways. All 1,828 payments went through. But the payee had not called since the start, knew only those two gateways, and could not claim.
So the page keeps them, and says why. That is shorter too: by then the other machines carry the load, and `tally up` can simply be stopped and its nodes started by a supervisor.
