# tide-3: a burst of short chains was promised more than the pool could prove

**Found by** a model that tested gateways and the pool.

**How it showed.** 150 accounts each sent four payments with 30 s to live, to a pool of 10 proofs a second. About 340 heard `accepted`, and 30 to 53 of those expired. On 71001ba 302 of 590 did.

**Cause.** An account's later jobs have places that are still to come. Whatever arrives before then goes ahead, and neither's quote counts the other.

**Fix.** Once a light account's payment is promised, its place is no later than that moment (since replaced by [the line](../../crates/pool/dispatch/src/machine/promised.rs)). Nothing that comes later passes it, and every later quote counts it.

**Considered and left.** Having quotes count the promised jobs behind them would not do: jobs that are refused a promise stay queued, and would still pass. Heavy accounts keep their places, or a promise would lift their limit. Their longest wait allows for twice the jobs ahead, which is a margin and no bound.

**Test.** `a_burst_of_short_chains_is_promised_no_more_than_the_pool_can_prove` fails without it, with 43 of 358 dropped.

**Cost.** An account with up to four promised payments is no longer spaced out, so in a short queue it can get more than a sixteenth of the proofs.
