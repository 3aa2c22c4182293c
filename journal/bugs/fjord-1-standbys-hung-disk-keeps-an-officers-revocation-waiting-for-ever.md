# fjord-1: a standby's hung disk keeps `credential revoke officer-N` and `tier base` waiting without end

**Found by** a model that tested the fixes to gateways and the chain clock. Its report comes first.

Rank 2 (an operator's remedy hangs; `--now` gets past it). New in 343b7e9f with f7b0614b. **9177c209 does not have it.**

**Promise.** S8 and tiers.md: revoking an officer ends its certificates, and waits only "until every payment that was accepted has ended".

**Steps.** 40 payments queue at gateway-0, and gateway-1 stands by. `fsfreeze` on gateway-1's data. All 40 commit. Both gateways then show `serving`, `jobs` 0, `dormant_jobs` 0 and, 3 s later, no alarm.
`credential revoke officer-0` revokes the key, prints "Waiting for the payments that gateways have called accepted", and still waited when I stopped it after 40 s. The rulebook that ends the officer's certificates is not ordered. Nothing in its output names gateway-1.
`tier base` does the same (`--tier`), and on 9177c209 ends in 1 s.

**Cause (read).** `Dormant::released` is drained only in `Jobs::poll_journal`, after the early return for `journal.writing.is_some()`. While a write hangs, ended copies keep their count in `needs`, so `has_jobs()` stays true. `between_promises` resets `busy_at` whenever a gateway says `has_any`, so it has no time limit, and it keeps every gateway paused, so nobody hears `accepted` meanwhile.
The same flag is the roster's `has_promises`, so `hiding_payments` should stop all claims at a restarted gateway that is cut from this one (not run).

**Suggested fix.** Drain `released` before that return, or leave released copies out of `has_jobs`. Look at `replaced` too.

## The fix

The copies that have ended are released before the check for a write under way. `a_standby_whose_disk_hangs_has_no_promises_once_they_have_committed` tests it, and the script then found the product right.
