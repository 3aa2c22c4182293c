# ember-2: moving the store back leaves the wrong notary live

**Found by** a model that tested the fixes to the notary.

**How it showed.** A store was moved and moved back, with no alarm for five minutes. The place in use was retired and the other was live, so a rollback was served, and a full restart served nobody.

**Cause.** A replica at a retired place was always taken for one that has yet to move, and was given five minutes.

**Fix.** One whose record names another place has moved *to* a retired one. It raises the alarm at its first visit, so `tally status` stops the operator at the first step, and names `adopt-store`, which turns the two places round.

**Not chosen.** Turning the places round unasked was [sentry-2](sentry-2-one-start-with-an-old-node-toml-retires-the-live-notary.md). A serial in the settings would tell a move back from an old `node.toml`, but those are also edited by hand.

**Test.** `a_move_back_to_a_retired_place_is_an_alarm_from_its_first_step`.

**Cost.** A move back needs `adopt-store`.
