# The client's copies after an outage, and what the generator costs

## The copies

[Kept reads](kept-reads.md) left a suspicion that clients copy their waiting reads as blocks resume. We ran `outage.toml` at a tenth of its load on six shared cores, with one outage of 27 s and `give_up_s = 12`.
These are single runs, and the generator was late in each. The last met much busier cores.

| | 844fb97e | fa0ca161, with the same client | 5c0ce101 |
|---|---|---|---|
| Calls sent beyond those asked, in the first three seconds with blocks | 12,900 | 24,100 | 900 |
| The busiest second's calls against calm | 5.25 | 6.09 | 3.80 |

After an outage no gateway has a recent receipt, so one lost call was enough for a back end to leave it. Its reads then followed, and each copy that won was refunded, so the budget bounded nothing.
The client now notices that none of its payments completes. Until 5 s after the next receipt it judges no gateway's speed, moves no reads and refunds nothing. The three were changed together.

We first thought of taking any 2 s with no receipt for an outage. A quiet back end would then always be in one, so it also takes 16 payments.

**Twice the calm calls is still missed.** `calls.csv` now has the kinds of call. In fa0ca161's run, the five seconds after the outage had about 20,000 more submissions than calm, 14,500 calls for outcomes and 6,000 more mailbox reads.
About 6,000 claims of the backlog fell due in them. We infer that most were shed or queued and came again. Even served at once, a claim is two calls, and those of 20 s fall due within 3 s.

## The generator

We set out to make it several times cheaper, and did not. These are shares of its samples on `cold-evening.toml --scale 0.12`, at 802 µs a transaction.

| Work | Share |
|---|---|
| Key agreement and ephemeral keys | 22% |
| Checking attestations | 11% |
| Signing | 4% |
| The kernel of the operating system | 14% |
| Allocating and copying | 7% |
| The largest function of the client; of the generator itself | 1.4%; 0.2% |

So even with no cost but the curves and the kernel, it would be only twice as cheap. Each further saving that we found would have the generator do less than a phone does:

- Cold phones could share the check of a header. The workload format forbids that.
- Key agreements could be made during the set-up. That moves about a seventh of the work, and needs a way to hand the product its ephemeral keys.
- Shards could wake on a coarser grid. They spend only 4% of the samples in the kernel, and the gateways would be flattered by larger batches.

One saving helps real phones. A header's attestations are now checked as one batch, which shares the doublings. With five replicas, the generator went from 1,531 to 1,345 µs a transaction
in one pair of small runs that include the zones' proxy. Three other runs of the earlier program took 1,409 to 1,497, so the gain is 5 to 12%.
An outage at the full peak still needs the load on another machine.
