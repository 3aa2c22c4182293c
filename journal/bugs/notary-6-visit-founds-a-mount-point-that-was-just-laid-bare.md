# notary-6: a visit founds a mount point that is laid bare between two of its calls

**Found by** the model that fixed [cobalt-5](cobalt-5-move-by-emptying-every-replica-retires-no-notary.md), when an older test failed once on a busy machine.

**How it showed.** `a_former_notary_that_is_not_mounted_is_an_alarm_until_it_is_retired_or_gone` unmounts the notary beside serving replicas, and moves them. `adopt-store` then passed, as if it had retired the bare mount point.

**Cause.** A visit lists the claims, and reads the newest. If the place was unmounted in between, the claim read as damaged, and the replica mended it by writing the next. That founded the mount point, which then took tips and a retirement.
The failed run's folders were gone, so this cause was found by reading, and then shown on the notary alone.

**Fix.** A claim that cannot be read counts as damaged only if a second listing still has it. A store counts as founded only by a claim, and not by a note that a write at that moment has left there.

**Test.** `a_visit_founds_no_mount_point_that_is_laid_bare_between_two_of_its_calls`.

**Cost.** One more call while the newest claim is damaged.
