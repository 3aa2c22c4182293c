# An account's devices take turns

## The problem

A device that claims in every block is always a nonce ahead, and the ledger shows nothing of a transaction that lost. So 675d7b9a paused blindly: 1.2 s after 3 s of claims, 2.4 s after 10, and 4.4 s after 45.
That was bad for everybody. A shop with one server had a claim lag of 4.3 s at the p99 (till-6). A phone with a round trip of 1.5 s still starved (record-11). Two servers raced for every nonce, and 682 proofs made 403 commits.

## Options

| Option | Verdict |
|---|---|
| Pause only once another device has been seen | A device that starves is never seen |
| The phone asks for a turn with a new call | Phones of 0.4.0 would starve for good, once the blind pauses had gone |
| The till listens at every gateway | Behind one load balancer it reaches only one |
| The gateway holds the winner back | It cannot tell the owner's lost intent from a stranger's, so anyone could stop a shop |
| The till reads the lost record, and pays the order itself | It needs no pause at all. But the phone may have told its user that the try expired |
| **Gateways pass the loser on with the winner's receipts** | Built. It takes no call, and the loser does nothing new |

A gateway notes an intent when it looks up one whose nonce has passed, and tells its peers in the bulletins that they exchange anyway. It sends 61 bytes, since a payroll's intent has a megabyte.
The wallet checks them with its own keys. A copy of a committed intent would pass that check, so the wallet also remembers the salts of its last 512 states.
A rotation by a wallet of 0.4.0 cannot be checked, since it is sealed to keys that the till lacks. It waits for a lull, or for the till to be stopped.

Two watchers needed no signal. The loser reads the winner's claim, and stands by until notes have waited for 1.5 s.

## Results, in virtual time

With a payment in every block ([turns.rs](../crates/wallet/machine/tests/machine/turns.rs)), a lone till never has more than two notes waiting. Two tills waste under 5% of their proofs in the first minute, and the standby takes over within 3 s.
A phone with a round trip of 3 s pays. That test was an expected failure before.

## Wrong guesses

- The pause first came only from the age of the loser's view. A device whose first try was fresh then got 0.8 s, whatever its link. A pause that was too short is now doubled.
- The turns lived in the memory that an idle wallet frees. A device that pays one order after another is idle between any two, so it forgot every loser, and the test of two payers starved one of them. An open wallet now keeps that memory.
- For clerk-5, a watcher's first claim was cut to 32 notes, which split an ordinary block of 50. It is 128.
- The age of a loser's view was taken for the length of its link. A server that had been paused for 10 s woke, lost one race and never tried again, and its partner claimed nothing for 15 s.
  I first cut every first pause to 2 s (ec391c7f). But a phone with an old view needs the time to catch up. With six networks on two cores, its payment took 5.1 to 10.2 s in place of 4.2 to 6.4, and record-11's test failed.
  That is removed. A pair's leader now claims on a lease of 3 s, so one that wakes builds nothing new, but [that is not enough](shop-pairs.md#the-lease-is-not-enough). Any device that lost once with an old view and vanished could still stop a till's claims for 15 s, until [caveat-27](bugs/caveat-27-phone-that-loses-a-race-and-leaves-stops-a-tills-claims.md) was fixed.
