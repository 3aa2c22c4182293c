# harbor-1: halfway through a pair's upgrade, a confirmed withdrawal is unknown to the partner

**Found by** a model that tested the fixes to a shop's books. No release had those fixes.

**How it showed.** The new server confirmed a withdrawal. Its partner of 0.5.0 took over, and posted the link's payment as in time.

**Cause.** A withdrawal had become a void, of which 0.5.0 makes nothing.

**Fix.** A server withdraws no open request while its partner last called as 0.5.0. A date alone would not do, since that partner would misjudge a payment that came between the void and the call.

A partner that has been down since this server started is not known to be old. It is sent the withdrawal's [date](maple-5-after-a-lost-withdrawal-two-devices-judge-a-payment-differently.md) when it returns, as 0.5.0 itself would have sent it. A withdrawal that was never answered has no date until its call is repeated.

**Test.** `no_request_is_withdrawn_beside_a_partner_of_0_5_0` and `a_partner_of_0_5_0_is_sent_the_withdrawals_that_it_missed`.
