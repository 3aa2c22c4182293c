# caveat-32: a parted pair gives opposite verdicts on one payment, and `paid` later turns into `withdrawn`

**Found by** a model that tested the manual's limits and warnings.

**How it showed.** With their link cut, one server confirmed a withdrawal and the other said `paid`. That turned into `withdrawn` when they met.

**Cause.** A withdrawal lived in the two files, and a server that heard nothing took its partner for dead.

**Fix.** A withdrawal is [on the ledger](../withdrawals-on-the-ledger.md), which both servers still reach, so it also works while they are parted. A change that is not on the ledger is refused whenever the partner is away.

**Failed attempt.** The first fix made a round trip to the partner, and took a closed port or a proxy's 502 for a partner that had ended. That still showed if the link failed between the round trip and the copy, if a firewall refused connections in a running partner's name, or if the partner started while they were parted. It is deleted.
Two phases would not have helped: the server that is in doubt could give no verdict on that request's payment, and so would hold up its whole feed.

**Test.** `a_parted_pair_gives_one_verdict_on_the_payment_of_a_withdrawn_request` and `no_open_request_is_changed_while_the_partner_may_be_leading_too`.

**Cost.** While its partner is away, a server extends no request.
