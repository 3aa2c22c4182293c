# elm-2: the upgrade from 0.6.0 stopped at an old gateway's alarm

**Found by** a model that followed the manual slowly, before the release.

**Cause.** A gateway of 0.6.0 cannot reach the upgraded ones, and raises an alarm after 90 s. So `tally status --wait` never passed again.

**Fix.** The new program passes over that alarm of an older gateway while an upgraded one answers.

**Test.** `an_older_gateway_is_excused_only_for_missing_an_upgraded_one`.
