# Fewer proofs for each payment

## The problem

A payment took about 1.7 proofs, because an app claimed each note at once to show it as money. The aims were 1.15, and a quarter fewer prover-seconds.

## The week

```sh
tally pool-sim workloads/country.toml --week --scale 0.05 --set 'provers=[100,1000,20000]' --late-claims
```

That is 285 million payments from one seed. The wallet's own rule decides when a phone claims, and each wallet that ends the week with notes counts as one more proof.

| Phones claim | Proofs for each payment | Slot-seconds paid for each | p99; in the worst 10 s |
|---|---|---|---|
| As the workload file says, without `--late-claims` | 1.715 | 0.465 | 0.51 s; 0.63 s |
| Late | **1.198** | **0.327** | 0.51 s; 0.60 s |

So the pool costs 30% less, and **1.15 is missed**. What is left is nearly all the shops' claims. A fifth of the payments go to 900 shops that get about two a second each,
and a watching wallet claims each block's notes at once, so nearly every such payment takes a second proof.

## Gathering a shop's claims

9e184b3c let a watcher make 16 small claims freely, and then one every 750 ms. Eight notes, or one that could be taken back, went at once, so quiet and busy shops never waited.
Over 3,000 s at the week's mean rate it saved 0.059 proofs for each payment, which would make the week's about 1.14. The p99 of a claim's lag rose from 0.40 to 0.88 s.
834cfaeb removed it, since webhooks and `incoming` follow the claim and are meant to be prompt. It is the way to another 5% of the pool, if shops that use `arrivals` will accept the wait.

## How soon a recipient can spend

`pass_on 60 a.wallet b.wallet c.wallet`, an example of `tally-wallet`, passes all the money of three phones that claim late round a ring, so each payment spends the one before.
On `tally up` with real proofs, on loopback and three busy cores, the money was spendable 499 ms after the payer's tap at the median, and 647 ms at most. That is about 10 ms after the payer's receipt.
A distant phone adds its own round trip, which this leaves out.

## The surge

`surge.toml`, unchanged and at full size, has a p99 of 59.8 s for 427,808 prover-seconds, both here and on 675d7b9a.
Claims were the pool's buffer, so with late claims the same jump waits longer on the smaller pool. [The manual](../docs/scaling.md#the-surge-to-ride-out) has the wait against the cost.
The default stays 3: every tap is still paid, and a setting of 6, which brings the p99 under a minute, gives back more than late claims save.

## Wrong turns

- The simulated shops first made one claim at a time, which real ones do not: they build on claims that are under way.
- The first correction gave 1.353. Each note reached its shop after its own payer's delay, so one block's notes took many claims.
