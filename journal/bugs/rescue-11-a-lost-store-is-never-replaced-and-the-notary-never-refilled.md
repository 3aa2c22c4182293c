# rescue-11: if the store is lost, replicas never fill the notary again and take no new store

**Found by** a model that tested backups and recovery.

**How it showed.** After the loss of the shared store, no step that the alarm named could be done. There were no backups and no notary from then on.

**Cause.** Nothing could give a data folder a new mark.

**Fix.** `tally backup adopt-store` founds the notary through one replica, and has each replica that then finds it mark its store anew. The alarm names it.

**Test.** `a_lost_store_is_marked_and_filled_only_on_the_operators_word`.

**Cost.** The manual had promised that replicas fill a lost notary unasked. That was the cause of rescue-7, so it now takes this command.
