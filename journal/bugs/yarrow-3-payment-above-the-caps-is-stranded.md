# yarrow-3: a payment above its payee's caps was stranded

**Found by** a model that did an operator's work as a new user would.

**How it showed.** Under the manual's own tier, a payment of 400,000 committed. Its payee could not claim it (balance cap 300,000) or pay it on (daily cap 50,000), and it was final.

**Cause.** A note is consumed whole, so one above the sum of both caps fits into no transaction. The payer cannot know the payee's tier, and the ledger sees no amount.

**Fix.** The kernel lets a transaction pass on one payment outside the caps: whole to its return address, or in part to the account itself, where the rest waits unclaimed. The second way is for a payment with no return address, which is the default. `refund` and a payment to one's own address build them.

**Why that is no way around the caps.** Money ends only where its payer could have sent it directly: at the address that the payer named, or with the same payee in smaller notes. The new note is final and has no return address, so it cannot be passed on to a third account. Only the account's own income can be parked, and never its balance.

| Considered | Why not |
|---|---|
| Sending it back as change, which no cap or fee touches | A plain account may name any return address. Two accounts could then give a third income that is free of fees and caps |
| Sending it back to whoever made the note | The kernel would need the payer's whole intent and its path, up to 1,024 outputs, and the payee still lacks the payer's sealing key |
| Letting an empty account claim any one note | That is a balance above the cap, which is what the operator forbade |
| A mark in the witness, or a serial that is derived from the input | Devices of 0.5.0 and 0.6.0 derive each note from the record, and would call such a payment unexplained |
| Exempting every such transaction of a ruled account | A wallet of 0.6.0 already builds some by chance, and counts them towards the day and the fee. A new prover would then refuse its intent |

So in a ruled account the exemption applies only where the transaction would otherwise be refused. Every witness that was valid has the same effects as before, and no format changes.

**In the upgrade.** Nothing that 0.6.0 proves becomes unsafe. A prover of 0.6.0 refuses the new transaction, and by the code the wallet builds it again until a newer one takes it or it gives up. Older devices read it as a claim and a payment.

**What is left.** The wallet sends back only a final payment. If the payer took a reclaimable one back first, the refund would be paid from the balance. The rest of a split has no memo and no return address, and the books show it as a payment to oneself.

**Test.** [passing.rs](../../crates/core/kernel/tests/ruled/passing.rs) gives the prover 14 hand-made witnesses that differ from an allowed one in one respect, for a plain and a ruled account, and all are refused. `a_payment_above_the_caps_can_be_sent_back_or_claimed_in_parts` runs both ways on real processes.
