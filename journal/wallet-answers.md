# What a wallet answers when a command may be a repeat

**Problem.** At dcd3bff several commands exited 0 when they had moved nothing, and two devices both reported one
claim. The ledger was right each time. The wallet answered "the account has done this" where people read "this call
did this". Each case was reproduced with the released program, and is now a test in `end_to_end/wallets`.

**The rule.** An answer counts only transactions that this process built, and each note or key goes to one caller.
Anything else is a repeat, and says so.

| The key comes from | A match with a paid order means | Answer |
|---|---|---|
| The user | They are asking again | Exit 0, `repeat: true` |
| The wallet, and the command was cut off a moment ago with nothing since | They are asking again | The same |
| The wallet, otherwise; a one-time request; a payroll's hash | Either. A second coffee looks like a retry | Exit 5, and a question |

We considered exit 0 with the mark for all three, since it breaks no script. The old payout already printed "All were
paid before", and still let next month's identical payroll pass in a cron job, so a mark is not enough where the meaning
is open. "A moment ago" is 10 minutes from the last try. That is a guess: too short costs a question, and too long a
payment that is marked as a repeat.

A repeat now catches up first, since another device may have taken the payment back or the network lost its block.

## Time

The old clock was the wall clock at the start plus `Instant`, which stands still in a suspend. Give-up times were stored
in wall time, so setting the clock back lengthened them.

| Clock | Fault |
|---|---|
| Wall | Can be set back |
| `CLOCK_BOOTTIME` | Starts again at each boot, and stands still in a paused virtual machine |
| Boot time, plus forward jumps of the wall clock, stored with each write (chosen) | See below |

If the wall clock has gained less than the uptime since the last write, it was set back and the time closed is unknown.
Unfinished orders then give up. We first added the uptime's gain in that case, but a file copied to another machine would
jump by that machine's uptime and sign deadlines days ahead.

## Cursors after lost blocks

A cursor was the nonce times 1,024 plus the note's place. After a restore that loses blocks the same nonce comes again, so a
stored cursor named another payment, and `watch` skipped it. Remembering lost cursors in the file would not help a device
that is restored afterwards. So the cursor also holds the claiming block's `restored_ms`, in seconds and shifted by 21 bits.
It still rises, is still fixed by the ledger, stays below 2^53 until the year 2106, and is unchanged on a chain that never lost a block.

## Request links

Reading names in any case and dropping `#top` mends the reported links, but a link put in lower case or cut short cannot be
told from a real one. One-time links now carry 32 bits of a hash of their fields, placed first so that a cut keeps it. Links
without it are refused only where they show damage.

A note has no field for a request's id, so the payer sends it at the end of the memo. Matching on memo and amount needed no
change, but fails for requests with no memo, and needs a list of requests that a restored wallet would not have.

## Forks

Python hung in a forked child because the runtime's threads were gone. The same holds for rayon's pool. Reading on, we found
that `rand` does not reseed after a fork either, so two children of a process that had made a phrase would make the same next one.
