# tansy-2: under a fee, a stolen till can empty the account (open)

**Found by** a model that checked the promises under faults. A thief pays the shop, claims and refunds, and each round costs the shop a fee that goes to the collector.

**Options, none built.**

| Option | Why not yet |
|---|---|
| A till with no daily amount refunds at most what the account kept | Tills of 0.5.0 and 0.6.0 could no longer refund a whole sale, and a device that proves with the older kernel would be free of the rule |
| The wallet refuses a policy or a certificate that leaves such a till under a fee | The operator can put a fee into the base tier at any time, which no wallet can refuse |
| A refund gives its fee back | The fee may have been swept, so the account would need a credit with the collector, which is a third version of the rules |
