# cedar-2: a payment of 1 can pass for the account's own money

**Found by** a model that wrote none of it, with [bank.py](../testing-cancels-and-tills/bank.py). Rank 3, and open.

**How it showed.** A stranger paid the issuer 1, with the memo U+FDD0 `500`. The balance grew by 1, but the event was `balance.changed` and the statement's row `returned`, with no `payment.received`.
Release 0.6.0 shows the same note as received.

**Cause.** [A stand-in of a shared mint](../top-ups.md#bare-mints-and-redemptions) is known only by its amount and memo, which any payer chooses. The test does not ask whose account it is, so a shop's wallet reads such a note the same way.

**Harm.** Each note is 1, and can name no request. The balance and the supply were right. The `returned` rows then exceed the `held` ones.

**A fix** would derive a stand-in's serial from the account's secret. The wallet's file lists payments without that secret, so the note would need a mark when it is read.
