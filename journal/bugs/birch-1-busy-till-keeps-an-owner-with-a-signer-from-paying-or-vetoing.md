# birch-1: a busy till kept an owner with an outside signer from paying or vetoing (open for slow signers)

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
