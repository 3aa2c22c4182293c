# trail-14: a stolen till could make another's capture seem paid

**Found by** a model that tested the other testers' leads.

**How it showed.** A client with a till's key captured a friend's hold. Its annex named the hotel's next idempotency key, and the id of a guest's hold.
The hotel's own `capture` of the guest's hold then answered `committed` as a repeat, while that hold stayed open.

**Cause.** The kernel's record vouches for a capture's position and amount. The hold's id is only in the annex, and a repeat was matched by the id.

**Fix.** A repeat must also be at one of that hold's positions, or the key is refused as reused. Nor is a release, which takes 0, a repeat of a capture.
The check is made when answering, and not when reading the record. A restored device may read the record before the hold's note, and a file that has already stored such a lie is covered too.
A device that has no note of the hold cannot check. It answers from the record only once it has reached the network and looked for the hold.

**Test.** `a_capture_whose_record_names_another_hold_is_no_repeat_of_that_holds`.

**Cost.** One indexed query for each repeated capture.
