# teller-7: The wallet's next run silently drops an unfinished approved payment, or a till's refund (open)

**Found by** a model that tested the clients and connectors. This is its report. No fix has been tried, and [the known issues](../../docs/known-issues.md) lead to its test.

**Rank** 3. **Takes** a time-out of `approve` or of a till's `refund`, and a restart of the gateways that loses the attempt.

**Promise.** W9. docs/wallet.md: "Any command that goes online resumes unfinished payments until their deadline, unless it cannot tell their age." docs/policies.md names no exception.

**Steps.**
1. A board of two proposes a payment. Kill the prover. The last `approve` exits with 3.
2. Restart the gateways, the dispatcher and the prover.
3. Well within the give-up time, start `serve` on the approver's file.

**Expected** the payment. **Got** nothing paid, and `GET /v1/payments?key=van` answers 404. A caller that polls the key after `unknown` gets no outcome.

3 of 3 runs, and 1 of 1 with `--refund`. In the control the approver's key may also pay alone, and the payment is resumed and commits. No money is lost, and by reading a repeat of the command pays.

**Cause** (read). The approvals, or the till's proof of the sale, are only in `Governing::evidence` (crates/wallet/machine/src/machine/governing.rs). Its comment says: "It is not saved, so a later run refuses such an order until it is given again." The resumed order ends as `Forbidden` with no caller to tell, and `Store::apply` moves it to `dropped`, which no read shows.

**Wrong guesses.** I expected evidence that a refused proposal leaves behind to spoil a later payment under its key. It does not.

**Fix.** Save the approvals with the order, in the outbox too, and fetch a resumed refund's evidence again. At the least keep such an order dormant and `pending` until its deadline, and then fail it.
