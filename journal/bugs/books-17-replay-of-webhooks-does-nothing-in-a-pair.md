# books-17: the manual's replay of webhooks silently does nothing in a pair

**Found by** a model that tested a merchant's work.

**How it showed.** A cursor that was set back for a replay was overwritten by the partner's.

**Cause.** The server that was stopped for the edit returned as the follower.

**Fix.** The file of posts records what the server itself wrote. A follower that finds an earlier cursor hands it to the leader.

**Test.** `a_cursor_that_is_set_back_on_the_follower_is_replayed`.

**Cost.** None.
