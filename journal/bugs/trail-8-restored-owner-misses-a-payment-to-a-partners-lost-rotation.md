# trail-8: a restored owner does not see a payment to her partner's lost rotation

**Found by** a model that tested the other testers' leads.

**How it showed.** She had 1,000 of 1,500. The partner's device saw the payment.

**Cause.** A rotation's address comes from the seed of whoever rotates. The key box that told the others was lost with its block.

**Fix.** None. Nothing that is left on the chain or in her phrase derives that key, so only the partner's device or phrase, or the payer's receipt, can bring the money in.

**Other options.** We tried passing the key on in a later key box, and it needs no new code: a box's view key has every address that its writer knows. The partner's device came back and set a policy. A device that then joined with the owner's phrase and `--as-maker` had 1,500. Her old device and a restored one still had 1,000, since only a join reads boxes. To have them read boxes too would gain little: it needs the partner's device to return, and that device can simply claim the money. It does nothing for a partner who has left.

Deriving addresses from a secret that all members hold would let a removed member read on.

**Test.** A case among [the known issues](../../docs/known-issues.md).

**Cost.** None.
