# An accepted payment lost its nonce to its own claim

## Found by

A model that followed up leads about clients.

## How it showed

A wallet that pays while its claim is queued takes the claim's notes along, under the same nonce. With three gateways, 2 to 4 of 8 such accepted payments ended as `never`, in each of the three races that [an earlier entry](../overtaken-payments.md) left open: the claim's gateway was paused, the claim had just left for the log, or the payment was built on a bulk claim.

## Cause

A promise was told to each peer once, with no answer, and the peer kept nothing of it. A gateway looked for rivals only in its own table, and only payments counted, not the claims below them.

## Fix

- A promised payment and the claims below it *hold* their nonces ([rivals.rs](../../crates/gateway/machine/src/jobs/rivals.rs)). Every peer keeps a note of each hold until the nonce passes, its time ends or it is withdrawn, and its other claims yield.
- A peer answers with a hold of its own for any rival that will not yield, such as a claim that is on its way to the log. Nobody hears `accepted` until every peer that is heard has answered, nor while the job or an ancestor has such a rival. That also covers two payments for one nonce, as [after a wallet's restart](wallet-7-second-no-wait-is-dropped.md).
- Holds are numbered, and a gap has all of them told again. A gateway that has just started or stood still sends no claim for a second, while it catches up.

## Tried and wrong guesses

- Waiting three blocks before `accepted` would have closed the second race only for payments that consume notes, and in an outage for ever. A peer's answer takes a round trip, and comes from the standby with its confirmation.
- Only older claims used to yield. A paused gateway reads a claim late and takes it for new, so age is no longer compared.
- Letting an older *payment* yield too would let the newer be accepted at once, and would take back another phone's `accepted` to do it. The newer caller stays instead.

## The gateway that is cut off

That left a gateway which is cut off from the promising one, but not from the ledger. It was not waited for, since it could not be told from a dead one, and might send a claim. This was found by reasoning.

The replicas can tell the two apart, as every gateway calls their roster. They now say how long ago each did, and nobody hears `accepted` while a gateway that has called within 1.5 s does not answer.
One that was cut off from the ledger too sends no claim until a second after its blocks resume. Having the cut-off gateway hold its claims back for as long as the cut lasts would have stopped claims wherever gateways cannot reach each other, so it is the word that is withheld.

## The claim that had already left

A claim that had left for the log as its gateway was cut off from everything could still land when the cut healed, and take the nonce of a payment that was accepted meanwhile.
[A lease](../gateway-lease.md) closed that after 675d7b9a. Before it, one fix was built and taken out again.

A stray claim is stale 60 blocks after its gateway vanished, so nobody heard `accepted` until then. That closed the test's race. But no gateway can tell which accounts have one, so every caller in the network
stayed for 7.5 s after any gateway was lost, for up to a minute in a surge, when blocks stretch, and through the whole of an outage. Seven of the gateway's tests failed, each because it expects the word within about 2 s of such a loss.
A surge that loses a gateway is far commoner than the race, and is when phones most need to leave. Three others were weighed:

- The gateway could take the claim out of the batches that it offers again. That misses one which is in the network, or in a replica's socket.
- Every claim could hold its nonce at all running gateways before it is sent. That costs each claim a round trip and a message to every peer. The hold would have to outlast its gateway until the claim's proof is stale, so after a kill the account's payments would not be accepted for that long.
- Replicas could end a stream of batches that has been silent for a second, which with the first would cover the network and the sockets. But a large batch on a narrow link looks the same, and would never be stored.

## Test

The first five tests in [rivals.rs](../../crates/gateway/machine/tests/rules/rivals.rs). They failed before the fix. The last two there are of the cut-off gateway, and fail with that fix taken out. On real processes, a gateway that could not dial one of two peers said `accepted` to nobody, and to 70 callers within 1.3 s of that one being killed.

## Cost

- `accepted` waits for the slowest gateway that is heard, and for up to a second when one falls silent. No calm payment waits.
- Each gateway keeps about 100 bytes for every accepted payment in the network, and each step of a job looks its nonce up there.
- A cancel, or any other rival of a queued payment, no longer hears `accepted`. The cancel of an account's opening payment has the shape of a claim, and now yields to it.
- Gateways call the roster twice a second, and not every 2 s. After one fails, `accepted` waits up to 1.5 s.
- Bulletins have new fields. A gateway of the last release is not waited for.
