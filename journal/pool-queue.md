# A queue of witnesses, with checks and shares

## The problem

In version 1 a witness lived 15 s, so a dispatcher queued 8 s of work and everyone else waited as a
ticket: 6.5 million refusals in `surge.toml`, and a phone had to stay online to rebuild. Version 2 binds
the reference when work starts, so the whole surge can wait in the queue. That raised three new questions:
chains put hundreds of one account's jobs in it, a cancel must overtake its original, and anyone can name
any account.

## The surge

`tally pool-sim`, full size, one seed each, in virtual time. The wallet model now chains payments and
stretches blocks. Version 1's figures are from [pool-policies.md](pool-policies.md) and
[pool-real-runs.md](pool-real-runs.md).

| | Version 1 | Version 2 | Target |
|---|---|---|---|
| `surge.toml`: p99 of all taps | 56.6 s | 59.8 s | 65 s |
| Waste | 0.03% | 0.04% | 0.5% |
| Lowest slot use | 97.3% | 98.5% | 95% |
| Calm, after the first new prover | 74 s | 94 s | 180 s |
| Mean wait, patient and impatient | 13.78, 13.80 s | 15.88, 15.95 s | The same |
| `give_up_s = 15`: waste, and taps unpaid | | 0.03%, 9.7% | 0.5% |
| `expected-surge.toml`: worst 10 s, and provers | 0.80 s, 522 | 0.52 s, 522 | 1 s, 600 |

The wait rose by 3 s. We take the cause to be that a version 1 wallet folded a second payment into its
next rebuild for free, where a chained one costs a proof; we did not isolate it. A test at a tenth of
the size holds submissions to 1.1 a tap.

At first slot use read 90.5%, with every slot busy. Blocks had stretched to nearly a second, and a 10 s
window of commits can miss a whole one. A proof now counts in the second that made it.

The first-come baseline was tuned for witnesses that age, so it was retuned: with `give_up_s = 600`, a
limit of 13 s gives a p99 of 196 s, and 120 s gives 105 s.

Tickets remain only beyond 2 GiB. The table of ticket holders is gone: a hammerer who hides his ticket
has the latest place, and is the first pushed out. Without that table our first quote knew only the queue,
and holders came back 6.5 times each in the overload test. The distance from their place to the last one in
the queue, times the overload, stands in for it, and brought that under 3.

## Fair shares

| Option | Verdict |
|---|---|
| A cap on an account's jobs, as before (8) | Gone. A chain needs far more, and a stranger could use up the cap |
| Only an account's first job in the queue | Not built. In the surge about one payment in seven is its phone's second, and would wait twice |
| Places spaced on the account's own clock, at a sixteenth of the pool | Built. A light account is untouched, and nothing idles |
| The same, with spacing that grows with the number of heavy accounts | Built, and failed its test. The first of 40 chains were spaced when few were heavy, and together took 1.3 times the pool |
| Spacing, and heavy jobs get every other turn at most | Built. 40 chains of 500 leave payers who need two fifths of the pool served within a second |

Only a job that has passed a check touches its account's clock, its rivals or its claims. Copies match by
a hash of intent and witness, so another witness is simply another job, and the list of witnesses that
each job used to keep is gone. Poison is remembered by that hash too: by account, it let a stranger
lock the owner out.

A payment does not inherit the place of a claim that it takes along, though they share a nonce. Late in the
surge we estimate that a quarter of phones have a claim waiting for minutes, and each would jump the payers' queue.

## Checks are not free in a load test

At first every queued job was checked. For a real prover that is 0.1 ms beside 200. A host of timer provers
does nothing else, so its work doubled as soon as a queue formed, and on a starved machine the queue then
never drained: 15,000 jobs/s reached a wait of 3 to 4 s. Now a job is checked at once only if it is quoted
over a proof's time in the queue, and otherwise if it is still there after that long. Our first version
of that went by the quote alone, and missed claims that payments overtook later. With twice the host's threads as
well, 21,000 jobs/s offered to 4,000 slots are served at about 98% of their 20,000.

## Payrolls

Claims are no longer handed out as spare jobs. A spare takes the next slot of its prover, which a new
payment would have had. `payrolls.toml --scale 0.15`, on a machine so busy that neither run is valid:

| Bystanders | Before the payroll | While claims fill the pool |
|---|---|---|
| Version 1: p50, p99 | 520, 850 ms | 570, 930 ms |
| Version 2: p50, p99 | 365, 510 ms | 360, 520 ms |

Both also had a spike of 1 to 2 s in the first 2 to 3 s. We blamed the generator, which ran 300 to 400 ms
late, and the simulation showed no spike in either version (worst 10 s: 0.82 and 0.52 s). For version 2 that
was wrong. Reading every thread's CPU four times a second showed the prover host at 100%: it was checking
12,000 claims a second, with proofs waiting behind them. Now one small claim is checked for each proof
that is made, the newest first. In the next run, which was valid, bystanders had a p99 of 595 ms in the worst 10 s,
against 1,039 ms, and their worst half second had a median of 485 ms.

Version 1 has no checks. Its pool was full of work during its spike, the spike came and went with the
generator's lateness, and the claims' backlog afterwards cost bystanders only 50 ms. We have not found the cause of the
3 s median once seen there.

A payment that is built on a queued claim lifts that claim to the payments' queue. Otherwise it would
wait for every claim before it.
