# policy-5: one note over the cap stopped a server's claims and reclaims

**Found by** a model that tested policies and tiers.

**How it showed.** `serve` refused a reclaim, and claimed once a minute.

**Cause.** One refused claim barred all claims for 60 s, and every waiting caller was given that refusal.

**Fix.** Claims pass over what does not fit. Once nothing else is left, the wallet reads the rulebook and puts aside only those notes. A caller is refused when all of its own notes are among them.

**Test.** `budget::at_random_an_idle_watcher_has_nothing_left_that_would_fit`.

**Cost.** Under a cap, each plan goes through the due notes that do not fit.
