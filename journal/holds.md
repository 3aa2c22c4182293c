# Holds, mandates and keys outside the wallet

## The problem

A reclaimable payment was the only stand-in for a hold. Its payee could take all of it, at any time before the payer did, so a gym could take three prepaid months at once.
And any device that could read an account could also empty it.

## Holds

The first design gave holds only to accounts with a policy, and named the amount taken in a new part of the witness. Neither proved necessary.
The hold carries its sender's address, so the kernel can derive the change and seal it again for any account, and the amount taken is the hold less its change.

| Choice | The alternative | Why |
|---|---|---|
| Every capture makes change, even of 0 | Only if something is left | A full capture would look like a claim, which the pool serves last. Its record would have 16 bytes for its key. And the payer would have to poll nullifiers |
| The payee can consume nothing after the expiry | A release at any time | An expired hold is then as safe as a final note, and can fund a payment whose phone goes offline |
| The kernel checks that a new hold's return address can be sealed to | Only its account | With a key of small order no change could be made, so a hold that looks firm could never be captured |
| A cancel is one order for each period | A reclaim | Orders survive a restart and are not served last. A charge that wins one period fails only that order |
| A hold's id is its commitment, and a mandate's leaves out the times | A hash of the serial | A payer could give a firm hold of 50 and a mandate of 1 the same id |
| Months are the calendar's | 30.44 days | A run on 1 February and one on 1 March could meet the same period |
| A sync does not ask about mandates, and a charge does | As for reclaimable notes | Each read by a biller would fetch a proof for every period that it holds |

These alternatives were reasoned through, and none was built. Mandates that renew themselves, and links that ask for a hold, are not built either.
A payer with many mandates can delay a run by cancelling them one at a time, since each spoils a transaction. That was not measured.

## What the tests found

The simulation has two accounts of two devices each and a cheating payee, with bad links, replays, leaps and lost blocks. Its 60 seeds pass, with 406 holds ended early and 1,740 taken back after expiry.

- The kernel first compared the expiry with the later of the reference and the deadline. An honest capture that reached a prover late was then a bad witness, where it had only expired. It now compares the deadline alone.
- The oracle found a hold that was called expired and had change. We first blamed a sender that learns of a hold after passing its change, and closed that gap. The cause was another:
  a biller cannot tell a cancel from the payer taking an expired period back. Nothing was charged either way, so the manual says so, and the oracle allows just that.
- A restored payer listed as open a hold that it had taken back, since no change marks that.
- The independent client's double spend took spent holds with no change, which the kernel rightly refused. Holds now have a double spend of their own.

## Timings

These are from one run of `crates/wallet/store/timings.py TALLY --holds`, on a debug build with timer proofs. The network and the wallets shared three cores with another test, so they are upper bounds.
Each mandate had two periods. Single calls are medians of seven.

| Seconds, for a biller with | 10 mandates | 100,000 |
|---|---|---|
| First sync | 0.04 | 14.4 |
| `mandate collect` | 0.32 | 32.6 |
| The same on a second device, which charges nothing | 0.11 | 10.1 |
| `holds`, all of them | 0.12 | 7.4 |
| `capture` | 0.33 | 0.72 |
| `POST /v1/captures` | 0.31 | 0.31 |
| `GET /v1/holds`, a page of 1,000 | 0.01 | 0.05 |
| A payer's `hold` | 0.37 | 0.37 |
| A payer's `mandate cancel` | 0.32 | 0.40 |

At first each new hold took a transaction of its own. They now share one as payments do, so 1,100 take two.

## View keys and signers

A generation's secret also gives an owner key, so a view key lists each generation's sealing and record secrets in its place.

An intent's id leaves its signature out. So an attempt can stand in the wallet's chain while it waits for a signer, and a cancel, a give-up time or another device's transaction drops it like any other.
A late signature then finds no attempt. The signer's key is named in a policy, so P-256 needed no second way to derive an account.

## Android

`cargo check -p tally-ffi --target aarch64-linux-android`, with Rust 1.93.1, stops in the build scripts of `aws-lc-sys` and `libsqlite3-sys`, which need the NDK's `aarch64-linux-android-clang`. We had no NDK.
With the compiler for ARM Linux standing in for it, all the Rust code passed the check. That was at 8dc5bda7, before holds and policies. Nothing was linked or run.

At cc9aa8a3, `cargo build` with the same stand-in and `-D_GNU_SOURCE` compiled every crate, and the link failed for want of `-llog` and `-lunwind`. We still had no NDK.

## At the evening peak

One run of each at cc9aa8a3 with `--until 50`, on a quiet EPYC with 32 hardware threads. Both were valid, paid every tap and had a clean audit.

| | `evening-peak.toml` | `holds.toml` |
|---|---|---|
| Transactions/s | 17,037 | 17,228 |
| Ordinary p50; p99; worst 10 s, ms | 357; 516; 519 | 365; **591**; 595 |
| Claim lag p99 of phones; of the busiest merchant, ms | 721; 377 | 719; 385 |
| Calls for each tap | 5.39 | 5.79 |
| Servers' CPU for a transaction, µs | 212 | 228 |

A wallet that has seen no header for 10 s reads one before it makes a hold, which costs one round trip. We kept that read.
A payment's deadline can rest on a guess of the chain clock, since the wallet can still stop the order. A firm hold from a phone whose clock is a month fast would lock the money for a month more.
The guess is safe if the last header is younger than a hundredth of the hold's life. But the generator's phones always pass that test, and a real phone with a week's hold seldom would, so it would gain only in the benchmark.

## A scan after every reply

A biller that has only been given mandates has an unopened account. After each reply, its wallet went through all its notes for one that could open it. A profile of `holds` showed that scan at a third of the CPU. The notes' index now answers.

Three runs of each in turn, on one file with 40,000 mandates, in debug builds: `holds` took 2.27, 1.89 and 1.92 s of user CPU before, and 1.31, 1.16 and 0.92 s after. The builds also differ by other commits of that hour.
A collection's profile is otherwise flat, with X25519 at 16%.

The timings moved to `business_timings.py`. Its one run on a quiet machine did not end within the 230 s that it was given, and left no figures. It made its 120,000 mandates from 1,600 threads of one interpreter, and now uses processes.

## A payment behind an expired capture

This was capture-1. A new account captured a hold, and built a payment on that attempt. The capture expired, which left the account with no money. The payment's attempt had left the device, and an account with no money cannot take the nonce from it, so the wallet waited for its deadline.

But an attempt commits only after its ancestors. Each order now remembers the nonce and the latest deadline of the first attempts in the chains that carried it. If the account lacks that nonce at that deadline, the order has ended.
I first meant to declare all of the wallet's earlier attempts dead at that moment. That needs a full list of them, and the list is bounded, and is reset after a loss of blocks. The order's own bound needs neither.
In virtual time the answer now comes within 3 s of the expiry. A first capture that a cancel spoils has no early deadline, and still waits.

## Provers that are too old

This was holds-1. A prover of 0.4.0 cannot decode a hold's witness, and calls it bad. The wallet built it again until its give-up time, and later payments shared the transaction.

| Option | Verdict |
|---|---|
| Refuse at the first `BAD_WITNESS` | A new rulebook gives the same refusal, as can one dishonest prover |
| Look for the old prover's message | It decides on an error's text, and a replaced pool key gives that text too |
| The pool tells its provers' versions | Dispatchers and gateways of 0.4.0 would not pass them on |
| **Refuse once an attempt that was built after a refusal is refused too** | Built. The hold is refused within 3 s in virtual time, and the payment behind it takes its nonce |

Counting refusals would not do, since a new rulebook has a whole chain refused at once. Captures and vetoes are never refused in this way: they may be urgent, and some prover has already proved what they answer.

## A biller's file

`mandate collect` had a CSV reader of its own. Of 61 forms in which a spreadsheet or a person might save one file, it read 39 as the clean one, where `payout` read 47. It refused semicolons, tabs, titles and totals.
Worse, under the header `mandate,amount,note` it took an unquoted `1,250` for a charge of 1. Both commands now share the payroll's reader.

## Timings of a release build

The script's first run on release builds took 4 minutes on three busy threads, and [the manual](../docs/business.md#how-long-calls-take) has its figures. The three interfaces are alike, and we closed none of these gaps:

| Gap | Why it stays |
|---|---|
| A cancel of 120 small periods takes 2.0 s | The bond makes it 15 transactions, on purpose |
| A large biller's `capture` takes 0.71 s by command and 0.29 s over HTTP | The command loads every note first. Loading them lazily would change the machine's whole store |
| Every read of a policy takes 0.10 s | It waits for an account proof that is known to be newer than the call |
