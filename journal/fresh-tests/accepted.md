# A fresh test of the fixes under "Accepted"

A model that wrote none of the fixes read them, and tried to break them in ways that their own scripts do not.

Tested at 062b8f39 (the first few runs at 383bed7b, which has the same gateway and pool), on real processes with timer proofs and pools of 5 to 100 proofs a second. "Held" means that every payment that heard `accepted` committed, besides what the row says.

| Fixes | What was tried | Result |
|---|---|---|
| tide-3 | One account kept four payments under way in a queue of 2 s, and then sent one with 30 s to live | **surge-6**, a regression |
| tide-3, gateway-13 | Accepted chains of four, with later payments behind them, while the dispatchers were restarted or the gateway was killed | **surge-7** |
| tide-3, record-2 | Accepted chains of ten, followed by a burst of other payments, with no fault | **surge-8** |
| tide-1 | A payment on 63 claims, with bulk ones in the middle and near the top, at two dispatchers | Held: it was never promised |
| tide-2 | Chains accepted at two gateways, which were paused in turn. One came back and was killed | Held |
| tide-4 | Raised patience with two dispatchers | Held |
| tide-5, client-2 | A rival waited for its parent at the same gateway or a third, two below the payment | Held |
| steward-1 | Three provers shared a folder whose new files came one by one, each empty for 2 s. One was paused until the new key was revoked | Held |
| steward-1, gateway-6 | Provers' keys were replaced every few seconds under a backlog, also with dispatchers of 71001ba | Held |
| history-2, gateway-2 | Rolling upgrades from 71001ba under a backlog, in four orders | Held. In two further runs, payments that a gateway of 71001ba had accepted expired, as they did with no upgrade. Those runs had raised patience (gateway-2) or a heavier load |
| record-2, gateway-2, gateway-11 | Chains under a backlog while gateways and dispatchers were killed or paused at random, also beside a dispatcher and a prover of 71001ba | Held |
| gateway-1, record-13 | 400 payments at both gateways with deadlines from 0.3 s and patience from 1 ms to the largest value, and then a backlog with 15 s | Held |
| gateway-11 | Two chains of 150, while each dispatcher and gateway was killed in turn | Held |
| gateway-13 | First payments with little time, six more on each, and then their gateway and a dispatcher were killed together | Held |
| history-2, gateway-9 | With no dispatcher and no replica, three gateways were stopped two at a time, and one was killed | Held |
| gateway-7, record-13 | Two replicas were killed for over 25 s, a gateway restarted meanwhile and was given a listener, and a backlog with 25 s followed | Held, and nobody heard `accepted` after 20 s |
| wallet-7 | Eight wallets each gave five `pay --no-wait` at random moments, and a gateway was killed | Held |
| gateway-8 | Of three dispatchers one was paused and one killed, the only prover died, and the scaler restarted, with `max_nodes = 1` | Held: all had committed after 78 s |
| gateway-6 | All four provers were killed 14 times, some after a pause | Held, with no `BAD_WITNESS` |
| client-2 | Claims were accepted at a gateway that was killed, payments took their nonces at another, and that was killed too | Held |
| client-1 | Both kinds of cut, and then the standby that had taken over was killed and restarted | Held |
| gateway-2 | Patience was raised twice, and a short one sent to a second gateway. The first was killed and the second paused | Held |
| gateway-3 | A frozen account's chain of 12, while one gateway was killed, the other restarted and a dispatcher killed | Held |
| client-4 | A parent with its own proof, whose witness came later, went to another gateway or was false. The gateway was then killed | Held |
| client-5 | A second gateway was issued and never started, and then every node was killed and restarted | Held: nobody heard `accepted` |
| gateway-10, gateway-12 | False witnesses and proofs raced onlookers at both gateways, and 6,000 false witnesses came beside their owners' payments | Held: 1,145 were called bad, and the rest limited |
| gateway-5, reports-11 | Oversized and malformed messages behind a waiting call. On gRPC, an unknown call, and 1,500 calls that timed out in a pause beside 3,000 listeners | Held |
| record-4 | A gateway was paused while every replica restarted and its standby committed its jobs, and woke to 200 calls | Held. Backward reads were not checked |
| record-3 | One prover was paused, and the other and a dispatcher killed, for 10 s with 150 payments waiting | Held: receipts came in 0.5 to 1.9 s |

Not tried: record-1, which needs the peak's load, and gateway-4, record-8, record-9 and record-10, which are still open.
