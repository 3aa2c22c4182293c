# caveat-7: another account's cursor from 0.4.0 is accepted, and `watch` skips payments

**Found by** a model that tested the manual's limits and warnings.

**How it showed.** The cursor of the third payment to a shop on 0.4.0 was given to a second shop, which had never run that release. `watch` listed two of its five payments.

**Cause.** Cursors of 0.4.0 are bare places, which most accounts share. Every account took them for every payment, since a device of 0.4.0 may be reading it.

**Fix.** An account takes none if a later release made its first transaction and all its claims. Taking them only up to the first claim of a later release was weighed, but a shop that reads with 0.4.0 during its upgrade would then have its own cursors refused.

**What no fix reaches.** Two accounts that both ran 0.4.0 have the same numbers, which hold nothing else.

**Test.** `bare_cursors_hold_only_for_an_account_on_which_release_0_4_0_has_claimed` and `a_cursor_holds_on_every_device_of_its_account_and_on_no_other`.

**Cost.** A device of 0.4.0 that has only ever read an account leaves no sign, so its cursors are refused as `unknown_cursor`. A file of 0.5.0 did not note which release claimed, so if its account began on 0.5.0 it refuses them too, until 0.4.0 claims again. Start from 0 once, and pass over each `note` that is booked.
