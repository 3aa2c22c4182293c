# trail-17: `set_listening(False)` stopped a phone that claims late

**Found by** a model that tested the other testers' leads.

**How it showed.** After a screen had turned listening on and off, the phone never claimed a revocable payment.

**Cause.** The two switches wrote one flag.

**Fix.** Each has its own, and the wallet is subscribed while any is on.

**Test.** `sweeps::listening_and_claiming_late_are_turned_off_apart`.

**Cost.** None.
