# caveat-32: a parted pair gives opposite verdicts on one payment, and `paid` later turns into `withdrawn`

**Found by** a model that tested the manual's limits and warnings.

**How it showed.** With their link cut, one server confirmed a withdrawal and the other said `paid`. That turned into `withdrawn` when they met.

**Cause.** A server that heard nothing took its partner for dead.

**Fix.** It is mended in part. A withdrawal first makes a round trip to the partner. If that is silent, an open request is not withdrawn, and a repeat keeps its first expiry. A closed port or a proxy's 502 counts as a partner that has ended.

**Wrong guesses, and what is left.** It still shows if the link fails between that round trip and the copy, if a firewall refuses connections in a running partner's name, or if the partner starts while they are parted. Refusing whenever a server is alone would close the last two, but would stop withdrawals at every restart. The whole fix is that of [caveat-5](caveat-5-two-tills-give-opposite-answers-about-one-request.md).

**Test.** `no_open_request_is_changed_while_the_partner_may_be_leading_too`.

**Cost.** A round trip for each withdrawal, and none at all while the partner's machine is silent.
