# fir-2: what an overload leaves behind does not drain

**Open**, as gate-2. **Found by** a model that wrote none of it, on the gate of d643c009. The gate's floor was changed afterwards, and these runs were not repeated on that.

**Seen.** Two gateways shared 30% of a core. The load rose from 100 taps a second to 2,500 for 20 s and fell back, with deadlines of 10 s and half of the phones cold. The run ended 84 s after the fall.
Both runs were made at once and their generators were late, which spares the servers some retries.

| | The gate | Servers of 0.6.0, with `--old-links` |
|---|---|---|
| New taps are calm after | 0.9 s | 73 s |
| Payments that expired | 34,503 | 22,045 |
| Of those, never told "expired" | 5,367 | 0 |
| Never told `failed` | 25,591 | 57 |
| Claims left | 11,787 | 0 |
| `unresolved_payments` | 29,100 | 10,985 |

To the end, the gateways used all of their share. They refused 1,500 to 2,500 calls a second, and about 150 transactions a second committed, against 520 to 1,100 in the rush. No answer was wrong.
A shorter run, which was valid by its taps and also lost a replica and a gateway, ended the same way: 33,837 unresolved.
With wallets of 0.6.0, a tenth of them cold, and 2,000 taps a second, the refusals ended 20 s after the fall.

**Cause, not confirmed.** While no payment is refused, the gate allows its cores a queue of only 16 ms. The refusals alone may keep up such a queue, so that the rate stays near its floor, and each caller is refused again after its pause.
Voids and claims then have 3% of that rate.

**To repeat it.** Use the script of crush-4 with these figures, and look at `expired_lag` and `failed_lag`. That script looks only at new taps.
