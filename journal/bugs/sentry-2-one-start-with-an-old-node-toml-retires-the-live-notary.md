# sentry-2: one start with an old node.toml retires the live notary

**Found by** a model that tested the fixes to the notary. No release had it.

**How it showed.** After a move of the store, one replica started once with its old `node.toml`. There was no alarm, but after a restart of every node nobody was served.

**Cause.** A replica took any recorded place other than that of its settings for the former one. It retired that even when it had just found its own place retired, so both were.

**Fix.** A replica retires nothing from a retired place. That alone would have left both places live after a move back, since `adopt-store` made replicas forget the former place. So a replica that adopts a retired place remembers the other, and retires it at its next visit.

**Test.** `old_settings_retire_the_notary_in_use_only_once_their_place_is_adopted`.

**Cost.** One more read of the notary in `adopt-store`. The alarm of a replica left at a retired place still waits for `LONGEST_MOVE`.
