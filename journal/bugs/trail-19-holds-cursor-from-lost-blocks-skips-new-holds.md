# trail-19: a cursor of `/v1/holds` from lost blocks skipped new holds

**Found by** a model that tested the other testers' leads.

**How it showed.** The page after a stored position had none of a new mandate's three periods.

**Cause.** `after` is a bare position, which the resumed chain uses again.

**Fix.** Each entry has a `cursor`, with a part of its note's id, and one that the file lacks is refused. On a restored chain, `after` is always refused.

**Other options.** The first fix refused `after` only where no hold is, and so missed a new hold in the same place. Remembering the positions of lost holds fails on a device that never read them,
and nothing says how far the lost chain went. Moving `position` up after a restore would keep such programs paging, but would rename every period that they have stored.

**Test.** `wallets::unread::a_lost_payment_is_not_verified_and_a_lost_holds_cursor_is_refused`.

**Cost.** After a resume, a program that pages with `after` fails until it passes `cursor`.
