# A dispatcher's return

Tested 15d2d2a2, and 10c127de and 2f7c8e72 where a row says so. ca6ebdc9, from before the fixes of ferry-3 and ferry-4, was the control. Proofs were on a timer, and the cores were shared.

| Fixes | What was tried | Result |
|---|---|---|
| history-2 | Both gateways were restarted in turn with 453,740 accepted of 500,000 offered. The script was changed to go on past 46,100 calls that had no answer in 60 s, since its one prover checked only 4,400 a second, as on ca6ebdc9. Two runs before it ended while loading | held |
| ferry-1, ferry-3, ferry-4 | Their scripts (ferry-1's on a later build) | held |
| ferry-4 | One dispatcher was stopped and the other killed, each restarted, in a backlog of 200,000. No probing call took over 0.2 s | held |
| ferry-4 | Dispatchers were killed and restarted every few seconds in a backlog of 1,500, and one was paused again and again | held |
| ferry-4, ferry-1 | The same kills under seeded bursts of payments and chains with 12, 30 and 45 s to live, with two seeds | held |
| ferry-4 | Accepted chains of 20 and parts of chains of 200, while dispatchers kept returning | held |
| ferry-4 | A dispatcher was killed six times within 0.4 s of getting slots, and then the one that the jobs were leaving | held |
| ferry-4 | 200 queued payments were cancelled just after a return. One of each pair committed | held |
| ferry-4 | Bursts with 12 to 40 s to live just after a return, in backlogs of 2,500 to 11,000 (the largest on 10c127de) | held |
| ferry-4 | Five times the pool's rate with a minute to live, just after a return in a backlog of 15,000 (10c127de) | held |
| ferry-4 | The same 5,000 payments at once (10c127de, 2f7c8e72) | return-1 |
| gateway-7, gateway-11, gateway-13 | Their scripts in every mode but the controls. gateway-7, in its adapted copy, and gateway-11 `--prover` failed to set up on busy cores, and were run again on a later build | held |

Not tried: three or more dispatchers, a newly added one, zones, claims in a moving backlog, narrow links, real proofs, and nodes of 71001ba.
