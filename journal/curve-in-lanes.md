# Key agreements and signatures, eight at a time

## The problem

A gateway makes one X25519 agreement for each datagram, and checks one Ed25519 signature for each proof. With the libraries, those two take about 35 µs on an EPYC with AVX-512,
which is a third of a cold payment's whole cost. The libraries that we use work on one agreement at a time, while a busy gateway has dozens waiting.

## The options

`cargo run --release -p tally-curve --example curve_cost` gives the best of 200 tries. These are µs for each item, on a busy virtual EPYC with AVX-512, in groups of 8, 64 and 512.

| | First run | Second run | Verdict |
|---|---|---|---|
| X25519 in aws-lc, one at a time | 24.9 | 21.2 | Used without AVX-512 |
| X25519 in four lanes of AVX2 | 22.3; 30.2; 19.1 | | Removed |
| **X25519 in eight lanes of AVX-512** | 3.8; 4.2; 3.7 | 4.0; 3.9; 3.9 | Kept |
| Ed25519 in zebra's batch, with a key for each | 17.7; 20.1; 12.5 | 15.9; 14.2; 11.9 | Used without AVX-512 |
| **Ed25519 in eight lanes** | 7.8; 7.6; 6.3 | 6.1; 6.0; 6.1 | Kept |

Lanes also give each signature its own verdict, so a forgery costs no second pass over its batch.

a081e7b2 has all of these, and e0537b84 removes two. The four lanes saved at most 6 µs, for a second arithmetic that handles secrets. We did not time them alone on a processor that has only AVX2.
It also removes a batch check of our own that took provers' keys already unpacked. That was [expected to save an eighth](home-thread.md#what-is-left), only without AVX-512, and was never timed.

## Why we trust arithmetic of our own

No person has audited it. A model that did not write it read it, worked out the limbs' bounds again, and made the last two checks here.

- [The tests](../crates/core/curve/tests/libraries.rs) compare it with dalek and zebra: numbers around 0 and p, long carries, points of small order, ZIP 215's 196 odd pairs, a second spelling of `s`, and a change to every bit. They include RFC 7748's thousand rounds.
  A machine without AVX-512 never runs the lanes, and there the tests have nothing to compare. With it, they fail if the lanes give no answer.
- The tests may never have run on a server's kind of processor. So each process first compares eight random agreements and eight signatures, four of them forged, with dalek's. If any differs, it uses the libraries. No test makes that comparison fail.
- The example times 200,000 agreements with inputs of zeros and random ones, as dudect does. Welch's t was -1.1 for the secret and -0.7 for the points, where about 5 would show a leak.
- In that example's release build, the ladder and its inversion have six conditional jumps, and each tests a loop's counter. Another compiler could differ.

## Whether it earns its 800 lines

It does. By the table it saves about 18 µs of an agreement and 6 to 12 of a signature, where a gateway's whole cost on a fleet is 170 to 270 µs a transaction.
In [`bench-ledger`](ledger-on-one-disk.md), the gateways' checking threads took 22 µs a transaction on a processor without lanes, and 10 on a newer and far busier one with them. Those two differ in more than the lanes.

## What it does not gain

Each door opens its own datagrams. A gateway on 32 cores has 24 doors, so in calm most of their turns hold one request, which goes to the library.
Opening the requests of all the doors on one thread together is the next step. It is not built.
