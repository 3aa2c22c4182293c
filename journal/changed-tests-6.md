# Tests that changed after 844fb97e

A model that wrote none of the changes read every hunk that alters or deletes a line of a test, of its rig or of a simulation, commit by commit up to c8f3cffd, and in cca8dfc6 and c0f124a8.
That includes tests which were added and then changed within the range. It looked for eased limits, timing, workloads and seeds, and for lost coverage.
It did not read wholly new tests, and ran none of the Rust tests. [The review before](changed-tests-5.md) ended at 616ae2d6.

## Eased, and made strict again

| Test | How it was eased | Now |
|---|---|---|
| `every_job_whose_longest_wait_can_be_promised…` | In a634c75d its 150 jobs no longer came at once, and the later payments no longer asked for promises | 5602334b and 4fbe65f7 add both. **The strict form found a weakness:** of 150 claims that came at once, only one was promised. The product was mended |
| `returns.rs`, "promises never resume" | Over 90 promises were demanded of 340 and then 400 jobs, where it had been 100 | 5602334b fills the pool first, and counts only the 100 |
| `returns.rs`, the burst at a return | It came at fixed times, and no longer as the dispatcher got its first slots | 189da2a9 has both, and bounds the backlog and the share |
| The simulation's restart of a gateway | It always kept the new journal, which could hide a broken standby | 03202ef9 empties it half of the time |
| The simulation's lost region | It was committed with 12 seeds | 189da2a9 mends a stall of 1.5 s, and runs 30 |
| The simulation's wallets | In 6f848829, a report of an expired hold no longer failed a storm that makes no holds | 40b67279 fails it again |

## Looser, because the design changed

| Test | What changed | What it costs |
|---|---|---|
| Four floors in the dispatcher's `promises.rs` (a634c75d) | 200, 90, 220 and 600 promises became 150, 67, 165 and 450 | Each fell by the quarter that [the line](the-line.md) keeps in reserve. Every promise must still be kept |
| Four tests of jobs that fall due (a634c75d) | Replaced by tests that promise only what the quote allows | Nothing bounds the share that promised claims and chains take from new payments |
| `returns.rs` (e8dca3b3, 189da2a9) | A returning dispatcher need get no slot in an overload, and has until second 77, where it was 20 | [A long queue keeps its provers](cells.md) |
| `a_follower_cut_from_the_leader_disturbs_nobody…` (ed4a93b6) | An election failed it. It now starts again if the other two fell silent for 200 ms, or if the other follower logged "the leader is silent" | That excuse is the product's own word, and the rounds have no bound. `a_leaders_hiccups_and_one_followers_deafness_cause_no_election` keeps the strict rule in virtual time. The follower must now fall silent within 2 s, which is stricter |
| `a_subscribed_phone_is_silent…` (1c9bfa1b) | 160 s of silence became 100 s, twice | A background phone's radio wakes every 115 s, where it was 180 s. The 200 kB a day stand, and count the probes |
| `doors_share_a_ports_connections…` | The half that spread connections over doors is gone | Doors take only datagrams |
| The wallet machine's model of a server | A witness that the kernel refuses is no longer a failure, once the rulebook has changed | Only the new tests of tiers change it |
| The storm with businesses (6f848829, 3e0fa793), new | No ordinary order must commit, and a phone's proof may be forbidden | The other storms keep both rules |
| `a_gateway_of_71001ba_is_told…` (175d8204) | Deleted with the field that it read | Only gateways before 0.4.0 read that field |
| record-3's expected failure (6c137e79) | A new payment had 5 s after an outage of the pool, and failed. Now the backlog's first has 5 s, and the new one has the backlog's 8.5 s more | The bug became a stated limit. It is not a fix |
| Two approvers agree; the API charges a later period (c0f124a8) | Another device had to see a commit at once, and is now waited for | P3 allows an old read. The wait is far longer than the 1.5 s that a replica's answer may lag |
| The `end-to-end` lane (c0f124a8) | It runs one test on each core, where it ran two | The set-up is easier. [Three failures](fast-ci.md#one-network-for-each-core) under the old one were later traced, to two bugs and a wrong test |
| `a_device_that_wakes_loses_once…` (cca8dfc6) | Replaced by a test of a pair's lease, with a bound of 2 blocks for 24 | It no longer bounds a till's pause when a device outside a pair loses one race |

## Stricter

| Tests | Why |
|---|---|
| `a_stutter_copies_few…` and `a_phone_gets_through_a_path…` (fca97b3c) | They are back at 2 s and 3 s. The last review found them at 4 s and 11 s |
| `a_flood_of_reads_and_resends…` (c4fedd11) | 4,500 reads must be answered again, where it was 900 |
| The scaler's `provider.rs` | The alarm is due at 60 s again |
| The expected failures of admin-2, record-11, merchant-12, clerk-5, the slowest phone in `voids.rs`, and the thief of several dispatchers | They must pass |
| gateway-4's case | It must pass with 1,024 notes. A new expected failure has the remainder, with 8 |
| `bench.rs` (8f0aafd4) | Servers must notice their payments too |
| `mirrors.rs` | A wiped mirror must have block 0 and no alarm |
| `monitoring.rs`, `ports.rs`, `live_page.rs` and the Python bindings' tests | They check the dashboard, three more services, more of the page, and each error's code while the leader is killed |

## As strict

| Tests | What changed |
|---|---|
| Most | A new field, argument or name |
| Two of `gateway_rules.rs` (a0a41635) | They [count each batch once](fast-ci.md#the-count-of-rejections), and one names the claim that may be rejected. They no longer see an identical batch that is repeated in calm, which a test in virtual time covers |
| The cut-off resume (d69cdc80) | Its set-up puts back the `client.json` that it deleted |
| `webhooks.rs` (4468a5a6) | It only adds a test |
| `stops.rs`, `rivals.rs` | They restart with an empty disk as before, and `stops.rs` also with the journal |
| The gateway's `quotes.rs` | The model of the pool takes ancestors along, as the line does |
| The trees' test of pages (58a80f27) | It compares with a tree in memory, which another test holds to the definition, and has six sizes and restarts |
| The log that is kept before a checkpoint | Its cap of 1 GiB is gone by design |
| The pool simulation's `targets.rs` | `scale` now picks the same two servers that the test did |
| The independent `spend_twice` | It leaves holds out, and `capture_a_part` spends them twice |
| `a_burst_is_acknowledged_unopened…` (ec18272e) | A door opens four times as many in a turn, and every count is four times as large |
| The tests of four lanes and of our own batch (e0537b84) | Deleted with their code. `curve/tests/libraries.rs` has the odd points. On a processor without AVX-512 IFMA its comparisons are skipped, and it passes |
