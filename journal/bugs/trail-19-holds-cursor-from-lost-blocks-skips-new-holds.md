# trail-19: a cursor of `/v1/holds` from lost blocks skipped new holds

**Found by** a model that tested the other testers' leads.

**How it showed.** The page after a stored position had none of a new mandate's three periods.

**Cause.** `after` is a bare position, which the resumed chain uses again.

**Fix.** Each entry has a `cursor`, with a part of its note's id, and one that the file lacks is refused. On a restored chain, `after` is refused where no hold is. It cannot tell that another hold has taken its place.

**Test.** `wallets::unread::a_lost_payment_is_not_verified_and_a_lost_holds_cursor_is_refused`.

**Cost.** None.
