# A fresh test of fixes to keys, controls and marked notes

A model that wrote none of the fixes read them, and tried to break them in ways that their own scripts do not.

Commit tested: 3ed6054d.

| Fixes | What was tried | Result |
|---|---|---|
| ledger-4 | One copy of the operator's folder unfroze while a replica (twice the leader) was paused, and another froze as it woke | Held |
| ledger-4 | Controls were killed while most replicas were paused, and another copy then unfroze | Held |
| ledger-5, operator-9 | On data of 71001ba, `replicas add` was killed up to five times and repeated, and `publish` was run with one newcomer not started | Held |
| ledger-5 | `publish` was killed after its first charter and repeated, and every disk was then restored from before it. Two old keys forged a receipt after each | Held |
| operator-9, ledger-5 | A removal of a dead replica and a live one was killed, repeated, and repeated in the other order | Held |
| operator-1, operator-9, ledger-5 | In that shrunken network a move and an add were killed and repeated, and all nodes restarted | Held |
| operator-8 | Five replacements were tried with one prover and the scaler on 447d41e. A prover then went back to it, and stopped, between the two steps | Held |
| operator-14 | 447d41e issued two gateways, and revoked one of them and a first one. After upgrades through 71001ba, an old and a new wallet paid through the issued one alone | Held |
| operator-13 | The monitor's key was replaced with the scaler paused, one dispatcher paused, and both killed. The scaler was restarted, and paused during `--finish` | Held |
| ledger-10 | A `tally up --public-host` of 71001ba was upgraded, had keys replaced, published and renewed, and was started without the option. Only `client.json` was checked after that last start | Held |
| warden-1 | `replace tls-authority` was killed at three points, with a restart or `renew` before `--finish`, and then repeated | Held |
| warden-2 | `--finish --without` was run from a copy with the wrong pool key, and named the wrong and then the right prover of two | Held |
| latest-1, latest-2 | Four wrongly sealed notes were lost twice and claimed again in part, from different devices, with `serve`, files of 71001ba and 1c8e7297, a rotation and a restore | Held |
| latest-2 | A second device's sync was cut, killed, and met one or both gateways silent, at several points | Held |
| latest-2 | Three devices refunded such a note at once, and a fourth first synced with a gateway dead | Held |
| latest-2 | The note was in a block of 220 kB, and the second device's link carried 2 or 4 kB/s | bolt-1, a regression |

Every bug was tried. For ledger-4 replicas were paused, not cut off. The part of warden-2 that the README lists as open was not tried.
