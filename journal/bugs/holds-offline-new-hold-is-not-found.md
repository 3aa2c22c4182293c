# A new hold was `not_found` on a busy machine

**Found by** CI, where `money_that_may_come_back_is_in_the_balance_as_soon_as_its_order_is_answered` failed once under load.

**How it showed.** `hold` answered `committed`, and `holds --offline` with its id then said that there was no such hold.

**Cause.** A receipt does not say where its notes are, so the file lists a hold only after one more read. The call waited 2 s for that read, and a look-up took what was unread for absent.

**Fix.** The call waits for as long as for any other read, which is its time-out. If that passes too, the hold is still answered as committed, and a look-up of its id says `unavailable` until the wallet has been online.

**Other options.** Refusing the whole offline list would fail it often beside a server that makes holds all the time.

**Test.** `liars::a_hold_whose_position_is_unread_is_waited_for_and_never_called_absent`, whose gateways keep that read back for 4 s.

**Cost.** If the network goes away just after the receipt, `hold` answers after its time-out, and not after 2 s.
