# The independent check of b2bc4c8c, on one machine

**The check still fails, on limits of time. No answer was wrong.** `tests/independent/check one-machine` ran once, with its limits, load and seeds unchanged and 0.5.0 as the old program.
Its two networks ran side by side on 32 hardware threads, with nothing else running. The load average was about 100, and the generator did not keep up in either, so neither run of the benchmark is valid.

| | `five` | `changing` |
|---|---|---|
| Transactions a second | 5,386 | 5,379 |
| Transactions replayed | 3,844,723 | 3,835,970 |
| The independent client's violations | 3 listeners were told over 5 s late | None |
| Late outcomes | 23,921 | 8,689 |
| Taps unpaid | 0.10% | 0.04% |
| Told `accepted`, and of those not committed | 6,982; 0 | 5,442; 0 |

No process crashed, and no alarm was left. `changing` was upgraded from 0.5.0 under load.

[The check before](independent-check-10.md) had 14,321 and 148,434 late outcomes, 51 stalls, and 0.5% and 8.2% of its taps unpaid. It ran its networks at other times and beside other work, so the two do not show what the fixes gained.
The late outcomes were not traced. The other five networks did not run.
