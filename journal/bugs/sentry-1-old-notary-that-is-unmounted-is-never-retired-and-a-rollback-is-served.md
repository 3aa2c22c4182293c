# sentry-1: an old notary that is unmounted counts as retired, with no alarm, and a rollback is served

**Found by** a model that tested the fixes to the notary.

**How it showed.** A store was moved as the manual says, and the old one was unmounted before each replica started again. No alarm came. Snapshots from before the move, which mount it again, were served, and 500 were paid twice.

**Cause.** `Notary::retire` took an empty place for one that needs no retiring. Three more ways left the old notary live: [ember-1](ember-1-adopt-store-leaves-the-old-notary-live-and-a-rollback-is-served.md), [ember-2](ember-2-moving-the-store-back-leaves-the-wrong-notary-live.md) and [ember-3](ember-3-move-to-another-s3-server-retires-nothing.md).

**Fix.** A former place is forgotten only once its mark of retirement has read back, or the operator gives `adopt-store --former-is-gone`. Until then it is an alarm.

**What no code can see.** A copy that is mounted at the old path has the same name and the same objects, so it is the same place. The manual says to delete the old objects.

**Test.** `a_former_notary_that_is_not_mounted_is_an_alarm_until_it_is_retired_or_gone`. The recovery simulation now moves its notary, with the old place mounted or not, and also damages it, delays its readings and brings back old copies. With the old `retire`, it gave a chain two histories.

**Cost.** A move that deletes the old objects before every replica has restarted needs one more command.
