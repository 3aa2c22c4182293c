# books-4: a crowd of callers uses up the follower's open files, and it exits

**Found by** a model that tested a merchant's work.

**How it showed.** With 600 waiting callers and 1,024 open files, the follower took the lead and then exited.

**Cause.** It counted one file for each caller and used two, and heartbeats shared their connections.

**Fix.** A server of a pair admits half as many callers and keeps at most 64 idle connections. Heartbeats and copies have their own client.

**Test.** `a_crowd_of_callers_leaves_the_follower_its_files`.

**Cost.** Half as many callers are served at once. The rest wait.
