# Testing the gate, the wallets' silence and open blocks

A model that wrote none of it tried to break these on real processes, with `tally bench`. Its reading of the changed tests is in [changed-tests-0.7.md](changed-tests-0.7.md#reservations-the-gate-and-open-blocks).

It had six cores of a busy machine, and made a stage narrow with a real-time loop on that stage's core. Most runs were invalid by one rule or both, so the counts are evidence and the times are not. Each scene was played once unless it says otherwise.
The overloads ran on the gate of d643c009, or where marked on the earlier c8537f06. **The gate's floor was changed after both.**

**No run gave a wrong answer, and no process was seen to crash.** The only violation that any audit found was `unresolved_payments`.

## What broke

| Bug | In short | State |
|---|---|---|
| [fir-1](bugs/fir-1-phones-without-udp-miss-the-end-of-an-outage.md) | Without UDP, a tenth of all taps went unpaid after an outage of 15 s. On 0.6.0 none did | Mended, and tried again |
| [fir-2](bugs/fir-2-what-an-overload-leaves-behind-does-not-drain.md) | On starved gateways, most expired payers had no final answer 84 s after an overload | Open, as gate-2 |
| [fir-3](bugs/fir-3-flood-of-resends-keeps-receipts-from-payers.md) | A flood of resends made 3% of payers wait, most of them for a receipt that existed | Open |

## What held

| Scene | Result |
|---|---|
| Calm, 150 taps a second, beside 0.6.0, two seeds | No refusal and no failed read on either. 3.67 and 3.59 calls a tap, against 3.66 and 3.55 |
| A rise from 5 to 900 taps a second, which takes 85% of the gateways' share | Nothing refused. p99 540 ms |
| Two payrolls of 15,000 beside 300 taps a second | Nothing refused. The small payments' p99 was 1.0 s for 5 s, and then 600 ms |
| Reads and resends ten times over | Valid. Nothing refused, and p99 582 ms |
| The same 40 times over | No new payment refused, and calm within 2 s of its end. But see fir-3 |
| The pool at 1.75 times its limit, with racing devices. A gateway killed, the leader wiped, both gateways killed, and then two replicas. Phones leave at `accepted` | Valid and clean. 12,570 heard `accepted`, and all committed |
| Deadlines of 0.9 s, so that a fifth expire, with races, stale and forged copies, and the leader paused and killed (c8537f06) | Clean |
| A replica and a gateway of 0.6.0 beside new ones, at 3,000 taps a second. Another load had deadlines of 0.95 s. A replica was paused and killed three times each, once as the leader (c8537f06) | 200,807 transactions, of which a new replica judged 60% early. Both releases' `tally audit` found nothing |
| Both gateways killed or paused for 15 s, with UDP | Clean, and all paid |
| 2,500 taps a second on gateways with 30% of a core, with a replica and a gateway killed | New taps were calm 9 s after the fall. Payers got only about 190 receipts a second in the rush, against 520 with no fault |
| Wallets of 0.6.0 at 2,000 taps a second on those gateways | 760 to 950 receipts a second, and calm 9 s after the fall. 12,700 outcomes were late, by an audit that excuses no pause |

## What shows little

- Gateways with 12% of a core stopped paying for good after a rush (c8537f06), which is gate-3. But the calm load was already their limit.
- Replicas with 35% of a core were offered 1,800 taps a second by wallets of 0.6.0, and paused for 6 s. New taps still expired 30 s after the fall. Here too the calm load was near the limit, and 0.6.0 was not run beside it.
- With a deadline of 0.55 s nothing is paid, as on 0.6.0.
- Once, a replica of a new network was not listening 40 s after its start. Its log was not kept, and the same start then worked. A port that was in use would explain it.
- The stages' limits were not measured, so no run says what share of its limit a stage paid. Narrow dispatchers and links, and storms of listeners, were not tried.
