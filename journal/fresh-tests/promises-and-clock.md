# A fresh test of the pool's promises, bad witnesses and the chain clock

Commit tested: fc65cc33. On a77e1c74 the four finds still show, and the script of surge-8 still passes.

| Fixes | What was tried | Result |
|---|---|---|
| surge-8 | The finder's script: 821 heard `accepted`, and none expired | held |
| surge-8 | Chains of 20 and 24, then up to 10,000 later payments, in a pool of 800 proofs a second | held |
| surge-8 | Single payments with 20 s to live, then chains with 60 s, then longer ones with 120 s | ferry-1 |
| chains-1 | 500 payments just as a burst of 700 expires | held |
| chains-2 | Chains of four that were refused a promise and passed by others are sent again with more patience | ferry-3 |
| surge-8, chains-1, chains-2 | Random bursts of payments and chains that ask again when refused, with one and two dispatchers, and equal or mixed times to live | held |
| surge-8, chains-1, chains-2 | The same, while one of two dispatchers is killed and started again | ferry-4 |
| surge-8, chains-1, chains-2 | The same, while one of two gateways is killed and started again, in four runs | held |
| surge-8, chains-1, chains-2 | Payments and chains on an idle pool and behind 4 s of work, also beside gateways and dispatchers of 71001ba. Each committed or heard `accepted` within about a second, and none was lost | held |
| gateway-12 | Three bursts of 20,000 bad witnesses, also with a pool of 71001ba. About 5,000 were judged in 20 s, as the limit allows | held |
| gateway-12 | Honest payments beside those bursts. On another connection about 3% were asked to retry, as before the fix. On the same connection about a quarter were, against 5% before, until about 6 s after the last burst. No accepted one was lost | held |
| anvil-1 | The finder's script, in both of its cases | held |
| anvil-2 | The finder's script, with a replica that has no note and one that was away for five minutes. The leader waits for the operator's date, and then counts rightly | held |
| anvil-1, anvil-2 | A restart, two reboots in a row, a reboot of 70 s with one note gone, one with no notes, and one date ahead. Blocks resumed by themselves, and the chain clock was right to 0.4 s | held |
| anvil-1, anvil-2 | All dates three days ahead, right again, and a day ahead, at three reboots. Only the jump back was counted short, by its 5 s | held |
| anvil-1, anvil-2 | Reboots of 3 and 66 s with one replica still on 71001ba, and then its upgrade | held |
| anvil-1 | The operator's date is wrong for one command, and right at a later reboot | ferry-2 |

Not tried: claims beside long chains, bad witnesses by datagram or gRPC, five replicas, and the operator's noted date across a resume.
A gateway of 71001ba still promises too much in an overload beside the new dispatchers: 737 of 2,540 accepted payments expired in one run.
