# harbor-1: halfway through a pair's upgrade, a confirmed withdrawal is unknown to the partner

**Found by** a model that tested the fixes to a shop's books. No release had those fixes.

**How it showed.** The new server confirmed a withdrawal. Its partner of 0.5.0 took over, and posted the link's payment as in time.

**Cause.** A withdrawal had become a void, of which 0.5.0 makes nothing.

**Fix.** A server withdraws no open request while its partner last called as 0.5.0. Sending that partner a date was weighed, but it would still misjudge a payment that came between the void and the call. A partner of 0.5.0 that has been down since this server started is not known to be old, so upgrade it before it returns.

**Test.** `no_request_is_withdrawn_beside_a_partner_of_0_5_0`.
