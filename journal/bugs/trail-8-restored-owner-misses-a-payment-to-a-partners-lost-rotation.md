# trail-8: a restored owner does not see a payment to her partner's lost rotation

**Found by** a model that tested the other testers' leads.

**How it showed.** She had 1,000 of 1,500. The partner's device saw the payment.

**Cause.** A rotation's address comes from the seed of whoever rotates. The key box that told the others was lost with its block.

**Fix.** None. Nothing that is left on the chain or in her phrase derives that key, so only the partner's device or phrase, or the payer's receipt, can bring the money in.

**Other options.** Not built: the partner's device could pass the key on in a later key box, which helps only if it returns. Deriving addresses from a secret that all members hold would let a removed member read on.

**Test.** None.

**Cost.** None.
