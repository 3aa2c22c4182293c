# juniper: gateways, the pool and the chain clock, on eb5e6ec3

A model that had written none of the code tested the fixes to gateways and the pool.

## Finds
| | Rank | 0.5.0 | Shown | |
|---|---|---|---|---|
| juniper-3 | 1 | yes | 3 of 3 | A claim beats a payment that a gateway added by `credential issue` accepted, after only 10 s away |
| juniper-4 | 1 | yes | 3 of 3 | The clock leaps past all accepted payments if running gateways reach rebooted replicas 3 s late |
| juniper-1 | 2 | no | 2 of 2 (one in each mode) | One gateway that restarts without the replicas stops `accepted` everywhere, and claims for 30 s after each restart |
| juniper-2 | 3 | no | 1 run | With one gateway stopped, a 12 s cut ends `accepted` (45 s watched), and claims for 30 s |

Each control passes, and the scripts pass ruff. None loses money. Causes were read, not patched.

## What held
- **Three storms** (beacon's, changed): 19 faults, 1,036 accepted payments with the phones gone, 248 later claims, 2 or 4 dispatchers, lives of 90 to 300 s. Kills, SIGTERM, pauses, power loss, wipes and cuts, among gateways, dispatchers, zones and all replicas. **All 1,036 committed**, and no process crashed.
- Five silent power losses of every replica (0.3 to 7 s) with gateways running: no leap, and the clock was within about 0.1 s.

After two storms `accepted` was back about 26 s after the queue had drained. After the third (4 dispatchers) it **was still away after 32 s**, when I stopped watching. The reason was "a gateway has started or vanished" wherever I recorded it. The manual allows 68 s while blocks are stretched, but I did not check that they were.

## Not tested
Mirrors, checkpoints, the archive, read pacing, the pause for tiers, lost provers, mixed releases, and run.py's full checker.

## Leads (read only)
1. An `Unknown` journal that has outlived its hour is never told as settled. While a dead gateway is unrevoked, each later restart can cost another hour (juniper-2's kin).
2. A gateway that sends one `is_recovering` bulletin and then stops leaves every peer `Unknown` for an hour (juniper-1's kin).
3. An added gateway is also forgotten after 20 s away with no restart of the replicas, and restarted peers then promise without its journal (juniper-3's kin).
4. A dispatcher keeps the room of a lost link's jobs until their deadlines, even once they have committed through another dispatcher. So `accepted` may go away minutes after the fault, as their starts come near. pool.md admits the cost.
5. A dead gateway's holds for jobs that it never promised keep its journal unsettled, and `tier base` refusing, until their deadlines.
