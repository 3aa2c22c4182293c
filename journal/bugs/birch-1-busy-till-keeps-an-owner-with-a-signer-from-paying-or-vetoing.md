# birch-1: a busy till kept an owner with an outside signer from paying or vetoing

**Found by** a model that tested signers and policies. 0.5.0 has it too.

**How it showed.** Beside a till with one sale a second, a signer of 2 s behind `serve` was asked over 80 times, nothing committed, and an heir took the account. By command, a signer of 8 s failed too.

**Cause.** A till makes way only for a race that a gateway has seen lost. A server read the till's next claim while the signer was still asked, and dropped its attempt unseen.
A command did not read, so it spent the first half of the till's pause on a signature for a nonce that was gone.

**Fix.** An attempt that loses its nonce before it is signed is shown to a gateway with `GetOutcome`, which needs no signature and commits nothing. Gateways and tills of 0.5.0 take that as any lost race.
Once it has lost a race, a wallet also reads the account while its signer is asked, so that it drops a dead attempt at once.
Claims ask for no turn. A void has no give-up time, so it asks only as often as the signer answers: otherwise a signer that is away would halve the till's time for ever.

**What is left.** A pause lasts at most 15 s, so a signer that takes longer still loses each time. Stop the till for such a veto.
A paused till hears nothing, since lost races come only with its own receipts. So a longer pause would also be the time for which a device that has left stops it ([caveat-27](caveat-27-phone-that-loses-a-race-and-leaves-stops-a-tills-claims.md)).
Both need a lease that the loser renews and the till reads, which is a new call for gateways and their bulletins. There was no time for that.

**Test.** `signers::a_busy_till_makes_way_for_an_owner_who_takes_seconds_to_sign`, with vetoes and cancels and signers of 2 to 12 s. Without the fix only its case of 12 s failed. The one with twenty seconds is expected to fail.

**Cost.** One call for each such loss, and eight reads a second while a signer is asked after a lost race. The signer is still asked anew for each attempt.

**A longer pause was weighed again, and not built.** By the code, pauses double from about 1 s and the till keeps the account for as long after each. A signer of 20 s would need about 70 s, and one of 30 s would still miss the default give-up time. A signer that is away would stop the till's claims for a minute.

## Second attempt: a long pause for a loser that has earned it

A pause ends when the other device commits, so a long one costs only if that device never does. It now lasts a minute, doubling up to five, in two cases. The loser has come back after a pause of over 7.5 s, which no link explains. Or it has come back at all while a recovery is pending, since a veto is worth more than the claims that wait for it.

| Tried, in the wallet's simulation | Result |
|---|---|
| The long pause only after one of 15 s was too short | A signer of 20 s still had no answer after 90 s, since the till keeps the account for as long after each pause |
| After one of over 7.5 s | It commits within those 90 s |
| While a recovery is pending | A signer of 50 s vetoes within the default give-up time |

A lease would stop the till for less, but it needs a new call on every gateway, and old gateways and tills would still not know it. This changes only the till.

**Cost.** An order whose signer never answers stops a busy till's claims once, for a minute. Payments to it still commit, and those that could be taken back are still claimed. A till of 0.6.0 must be updated. Without a pending recovery, a signer of over a minute needs a longer `--give-up`.

**Test.** The one of twenty seconds now passes unchanged. `a_busy_till_makes_way_for_a_veto_that_takes_most_of_a_minute_to_sign` and `a_signer_that_never_answers_stops_a_till_for_a_minute_at_most` are new.
