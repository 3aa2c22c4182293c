# tansy-2: under a fee, a stolen till could empty the account

**Found by** a model that checked the promises under faults. A thief pays the shop, claims and refunds, and each round costs the shop a fee that goes to the collector.

**Cause.** The kernel let a till refund a sale's whole amount, though the account had kept only that less the fee. A `daily_amount` bounds the loss, but it is optional.

**Fix.** A till with no daily amount refunds at most the sale less the tier's fee on it. Each round then costs the thief that fee, and the shop nothing. A till with a daily amount refunds whole sales as before, since its owner has set the bound.

The thief's first round is an honest sale and an honest refund, to the byte. So no rule can both keep the shop whole and let every such refund pass.

| Option | Why not |
|---|---|
| The wallet refuses a policy or a certificate that leaves such a till under a fee | The operator can put a fee into the base tier at any time, which no wallet can refuse |
| A refund gives its fee back | The fee may have been swept, so the account would need a credit with the collector, which is a third version of the rules |
| `refund` with no amount gives back as much as the till may | A shop's program that asks for all would short its customer without noticing, and a till refunds each sale once. So it is refused, and the message names both ways out |

**Result.** With a thief who refunds the most that he may, eight rounds left the shop with its 10,000 and the thief with 88,609 of his 100,000. Before the fix the shop had 0.

**Cost.** Under a fee, a till of any release whose role has no daily amount can no longer refund a whole sale. The manual's own till has one. A new wallet is refused at once. We expected a wallet of 0.6.0 to fail as cleanly, but it tries again until the order gives up, which took 3.5 minutes in one run, and its claims wait meanwhile. So the changelog has shops set the amount first. No intent changes, so all else that released wallets build is proved as before.

During the upgrade an old prover could pass such a refund, a gateway accept it, and a new prover refuse it. So provers now go after the gateways, when nobody hears `accepted`. That order is reasoned, and was not played.

**What remains.** The rule takes the fee of the day of the refund. If that has fallen since the claim, the shop loses the difference once. And a till that has its own credential to prove, and runs the kernel of 0.6.0, is free of the rule until that credential is revoked.

**Tests.** `under_a_fee_only_a_till_with_a_daily_amount_refunds_more_than_the_account_kept` tries witnesses of both versions against the prover, also ones that were built as if there were no fee. `test_a_stolen_till_cannot_refund_the_shops_money_away_in_fees` plays a round on real processes.
