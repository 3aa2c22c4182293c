# storm-3: a payment on two claims waited for their twins

**Found by** a model that tested the core under load, on 04ffbbc. 71001ba does not have it.

**How it showed.** In a queue of 5 s, two claims and a payment were accepted, sealed anew and sent to a second gateway. The second claim stayed queued, and 8 of 8 payments expired after 25 s.

On 9d405d05 they commit, since the pool now puts a promised job first when its time is short. The cause was still there: quoted 6 to 7 s, they took about 18 s. With this fix they took 9 to 12 s (one run each, this one on a debug build).

**Cause.** Of two jobs for a nonce, the older goes behind the newer. A twin comes as a claim, and an account's claims are placed over a minute apart, so each lifted claim went that far back among the payments.
Twins are lifted from the payment down. The second was therefore placed behind the first claim's old copy, and nothing moved it forward when that one's twin was lifted.

**Fix.** A claim no longer puts back a job that waits as a payment ([shares.rs](../../crates/pool/dispatch/src/machine/shares.rs)). Their places are in different queues, and the claim either yields, or is lifted and settles with its rival then.

**Test.** `a_payment_on_several_claims_keeps_its_place_when_its_chain_is_sent_twice` in [accounts.rs](../../crates/pool/dispatch/tests/machine/accounts.rs). It failed before.

**Cost.** The cancel of an account's opening payment has the shape of a claim, so it no longer sends that payment to the back of the queue.
