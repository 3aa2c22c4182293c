# Testing the gate's window, the phones' probe, and reads that give way

A model that had written none of the code ran real processes against [the promises](../docs/guarantees.md). **No run lost a commit, paid twice or took an answer back, and no process crashed.**
The machine's load was 90 to 800 on 32 threads, and only the pair with slow gateways was valid by the benchmark's rules. So we compared two programs by running both at once on the same cores.

| Found | State |
|---|---|
| [birchwood-1](bugs/birchwood-1-committed-transaction-is-called-stale.md): a committed transaction's copy was called stale | Fixed. The runs below used programs from before the fix |
| [birchwood-2](bugs/birchwood-2-the-check-upgrades-in-a-forbidden-order.md): the whole check could not upgrade | Fixed |
| [birchwood-3](bugs/birchwood-3-gates-refusal-has-no-header.md): the gate's refusal has no header | Open |
| [birchwood-4](bugs/birchwood-4-full-links-of-the-replicas-stay-full.md): after an overload of narrow links nothing is paid | Open, and in 0.6.0 too |

## Records of every call

| Run | Checked | Result |
|---|---|---|
| The short independent check, on a release build | 160 tests | Passed |
| `one-machine`, `upgrade` at scale 0.01: up from 0.6.0, back, up, and then faults | 5,183 commands of 0.6.0's wallets, and the benchmark | **Passed,** with no tap unpaid |
| `eras` at 0.01 | 28,117 calls | **Failed:** birchwood-3, 8 waits of 5.2 to 9.6 s, and 23 late outcomes. It had no control |
| `five` at 0.05, and `changing` at 0.03 | 127,019 and 63,767 calls | **Failed, and mostly unjudged** |
| Another recorder, under 20 random faults | 42,858 calls | birchwood-1, twice. A mirror served nothing for 5.8 s. One sound transaction was rejected, which a reservation would explain, but we did not trace it |

In `five` and `changing` the client copied only 1,746 and 1,459 blocks, far short of the chain's end. It fetches one at a time, and the generator beside it was late in nearly every second.
Later answers were then flagged as past the chain's end. We take the flags on controls, unclaimed notes, a charter's keys and a replica's blocks for effects of that too, but did not confirm it.
Both also had hundreds of waits over 5 s, and in `changing` all 40 jobs that were left alone ended with their calls. Their audits found 27,935 and 47,026 `unresolved_payments`, and nothing else. **Both need a quiet machine.**

## The builders' suspicions

Three replicas and three gateways ran in three zones, with three tenths of the phones cold. "Before" is this release before these changes. Each pair is one run, and each cell is the worst p99 of any 5 s, in seconds.

| Trouble, at 150 taps a second | Cold phones: before | Now | Back ends: before | Now |
|---|---|---|---|---|
| One gateway's links gain 0.4 s each way, and the leader is killed | 1.3 | 1.4 | 1.1 | 1.2 |
| They gain 1.5 s, and the leader is paused | 1.7 | 1.8 | 1.0 | 1.2 |
| Two gateways' links gain 0.3 s | 2.0 | 2.1 | 1.4 | 1.6 |
| They gain 1.5 s | 5.2 | 4.6 | 1.1 | 1.3 |
| Two gateways stand still for nine tenths of the time | 1.0 | 0.9 | 0.4 | 0.6 |
| Their links to the dispatchers gain 1 s | 4.1 | **5.1** | 0.4 | 0.4 |

Every tap was paid, and both audits were clean. In the third row the cold median was 0.75 to 1.24 s against 0.41 to 0.47, with 549 refusals against 2. We did not trace that.
Three earlier runs of these troubles were starved. The worst, of the new program, left 3 taps unpaid and 258 outcomes late.

| Question | What we saw |
|---|---|
| Do reads that give way starve? | With 4 and 12 busy loops on 8 cores, the medians were equal and the p99s within 0.5 s. With 32 the medians were 1.2 s for both, and the p99 **2.9 s against 1.7**. No read failed and no outcome was late. One gateway was refusing then, and every replica was ready |
| Does noise move the lead? | Not once in that pair. In `five` it was handed over 16 times in 13 minutes of faults and starvation, each time by a leader that was found slow, and four times within about 3 s of the last |
| A leader of 0.6.0, and listeners through restarts | We upgraded in the manual's order and went back, under 0.6.0's own benchmark. All 14,997 taps were paid, the slowest in 2.7 s, and the slowest notice took 2.6 s. No leader handed over for its speed or place |
| An upgrade to its finish, on starved cores | All 20,011 taps were paid. Claims' p99 was 44 s, with no control |
| Late outcomes past a narrow gateway's limit | A gateway with a twentieth of a core left 2,934, and one of 0.6.0 left 3,065. Each left 37% unpaid. With an eighth of a core and a starved generator it was **30,094 against 17,952**. So it is not new, but we could not trace [the 37](how-full.md), whose record was gone |

We did not run the networks `peak`, `regions` and `wallets`, or wallets through the Python binding. The only overload with faults was birchwood-4's, so the window itself was not seen to hold a ledger at its limit.
