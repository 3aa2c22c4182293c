# A fresh test of the fixes of be595917

Tested on fc65cc33. Rows marked * also ran, or ran only, on a77e1c74.

| Fixes | What was tried | Result |
|---|---|---|
| warden-2, steward-7, locks-2 * | The scripts of the finds, that of warden-2 also with a prover of 447d41e | held |
| warden-3 | The script of the find, which names no node: each refusal advises `--without` | held |
| warden-2, warden-3 | With a stolen dispatcher and prover on 447d41e, both named: a freeze, a permit, `upgrade`, `renew`, `publish`, `issue`, `revoke`, each replacement but a replica's and the monitors', each `--finish`, and a move, an add and a removal | held |
| warden-3 | A stolen replica started empty on 447d41e, following and named: a freeze and its replacement | held |
| warden-3 | An honest gateway and dispatcher, or a prover, left on 447d41e and named, under load: a freeze, `renew`, and new ticket and pool keys | held |
| warden-3 | The same with one node of each role left on 71001ba, and a move of a named leader of 71001ba | held |
| warden-3 | One honest follower of three left on 447d41e and named, under load: moved, removed, and given new keys | held, but the others keep an alarm (in latch-1) |
| warden-3 | The same while it leads | latch-1 |
| warden-3 * | Three honest replicas of five left on 447d41e, named and removed, under load | latch-2 |
| steward-7 | Four kinds of order from a drill's folder while the replicas stalled once or twice, five times over | held |
| steward-7 | Freezes and unfreezes under load as the leader was killed or paused, just after all replicas restarted, and 4 s before they did; key changes just after a restart | held |
| steward-7 | A resume that had to order a revocation, a freeze and a key change again, killed three times and repeated | held |
| locks-2 * | A revocation of 71001ba was cut off with the replicas down; after the upgrade, `renew` and three replacements with their `--finish` | held |
| steward-9 * | The refusal's advice was followed from a stale copy, and payments went on | held |
| admin-8 | A monitor's `issue` was killed 40 times, 28 of them with the folder half made, and repeated; twelve kinds of `--out` path | held; `--out x/.` and a name of 250 characters now fail |
| all * | The commands of 71001ba's manual for credentials, keys, controls, replicas and `upgrade`, with no fault, on a new network and (on fc65cc33) on one upgraded from 71001ba | held |
| all | An order on a new network before `tally status --wait` | fails after 32 s, since the network has not begun, but the message does not say so |

Not tried: `upgrade --without` on a network that is still on version 1, `--without prover-N/older` with several unlisted provers, a freeze while the store is down, `renew --without ADDRESS`, and a killed `issue` of a gateway.
