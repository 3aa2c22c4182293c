# fir-1: phones whose network blocks UDP miss the end of an outage

**Found by** a model that wrote none of it, which asked what a wallet's new silence costs when there is no overload.

**Seen.** 30 taps a second with deadlines of 30 s, four fifths of them cold, under `--block-udp`. Both gateways were away for 15 s. The generator was late in some seconds of every run, so read the counts and not the times.

| Gateways are | Wallets | Unpaid | `unresolved_payments` |
|---|---|---|---|
| Killed, two seeds | 0.6.0 | 0 and 0 | 0 and 1 |
| | With the silence | 11.7% and 9.9% | 132 and 77 |
| Killed | The same with `--old-links` | 0 | 0 |
| | With the silence, and UDP allowed | 0 | 0 |
| | With the fix | 0 | 0 |
| Paused | 0.6.0 | 0 | 0 |
| | With the silence | 0.6% | 56 |
| | With the fix | 0 | 0 |

**Cause.** A phone that heard nothing made each pause between dials four times as long, up to a minute, since dials only had to find out whether datagrams were blocked. Where they are, a dial is the only way. So nothing could be heard that would end the pause.

**Fix.** The long pauses need a full gateway's word, which shows that datagrams pass.

**Cost.** In an overload so deep that a phone hears nothing at all, it dials every 5 s again. That was not measured.

**Test.** The client's test of a phone that hears nothing now bounds the time between its dials.
