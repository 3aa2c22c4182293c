# A final cause only for what is certain

`STALE_REFERENCE` says that no block can take this proof, that the intent is still alive, and what to prove against instead. The independent check caught two refusals
that said so wrongly, in a run with faults on separate machines. Reading every other place that gives a final cause found a third. Each now has a test in virtual time that failed before.

| What happened | Why | Now |
|---|---|---|
| A proof with 3 blocks left was called stale | After three late transactions in a row, an account's next proof needed 8 blocks left | The rule is gone. The one for deadlines stays, and says `RATE_LIMITED` |
| A refusal had no header, though the gateway had served one at the caller's height | That header was relayed from a replica, just after a pause of 9 s, and the feed was behind | A gateway whose feed is below the call's `min_height` says `BEHIND`. `POOL_FULL` carries the newest header that it relayed |
| A good proof was called stale when the ledger rejected another copy, whose reference was not in the chain | Rejections name the intent, and not the proof | The job waits for its own copy, or until its reference has really expired |

## Options that lost

- **Keep the first rule, with a cause that invites a retry.** The retry could only come after the proof had expired, so a slow phone would lose a good proof and wait as well. And the rule
  saved little. Such a rejection costs the pool nothing, and its sender a new proof each time, for which it could as well have put a valid transaction in the log.
- **Give `STALE_REFERENCE` the relayed header too.** That would say that the intent is alive at a height whose blocks the gateway has not seen, and one of them may hold it.
- **Hold the job until the feed arrives.** Anyone can join a job with a high `min_height`, and so could keep it, and the cancel behind it, waiting.

One cost: just after a gap in the feed, a phone whose reference really is foreign may hear so only when it expires, up to 60 blocks later.
