# The baseline

The tag `baseline` is commit `025f96751c531656b6255e0597bc397c455112cd`. Later versions are measured against it.

It is not the plainest thing that pays. The crates were built side by side against the protocol, each
with its final design (bodies written once, copy-on-write trees, admission by deadline), so the first
commit on which a payment ran end to end already had most of the speed. Ratios against it are
therefore close to 1, and the larger gains are in each part's own journal entry.

## What it measured

One run each, on a 32-core AMD EPYC (Zen 4) virtual machine, release build.

| Command | Result |
|---|---|
| `.ci/run` on a clean clone | 372 tests passed |
| `tally bench workloads/real-work.toml --set 'fault=[]'` | Real work: 204 ms of prover CPU a proof. 3,124 taps, all paid, ordinary p50 451 ms and p99 751 ms, clean audit |
| `tally bench workloads/evening-peak.toml` | Timer proofs: 17,247 transactions/s, ordinary p50 465 ms, p99 788 ms, worst 10 s 796 ms, claim lag p99 792 ms (phones) and 734 ms (busiest merchant), payroll in 4.9 s, clean audit |
| `tally bench-ledger --seconds 20`, while compilers ran | 414,780 committed/s of 420,012 offered, p99 727 ms, no violation |

## A wrong guess

We expected to have to tune the evening peak's p99. It came out at the floor on the first
quiet run. Earlier runs, at 1,061 ms, had shared the machine with compilers, and the generator had
rightly called them invalid.

## Later comparisons

The evening peak's ordinary p99 never moved, in alternating runs: 803, 811 and 805 ms at d88dda7 against 808, 805 and 808 (Zen 3), and
792, 791 and 804 at de9decd against 796, 795 and 797 (Zen 5). Two lone runs of de9decd gave 779 and 804. The machine makes more difference than the commit does.
