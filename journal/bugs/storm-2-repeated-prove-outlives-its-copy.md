# storm-2: a Prove that was repeated quickly outlived its copy

**Found by** a model that tested the core under load, on 04ffbbc. 71001ba does not have it.

**How it showed.** A client of the raw API sent one `Prove` with 8 s of patience every half second. At 10.5 s it heard `accepted`, though the standby had dropped its copy at 8.5 s.
Its gateway was killed, and the payment never committed.

The script passes on 9d405d05, but only because a job with 8 s of patience is no longer promised in a queue of 15 s. With 24 s of patience, and the prover paused for 15 s after the kill, the payment was still lost. It commits now.

**Cause.** The copy and the hold were renewed if a repeat added over a second to the job's *present* patience, which every repeat raised. Smaller steps added up without limit.
A standby that took up a job which it had been sent too raised its patience, and renewed nothing at all.

**Fix.** A job remembers the patience that peers were last told, and is renewed when it has outgrown that by a second, whatever raised it (standby.rs (at f7f2eda3; [what replaced it](../keepers.md#the-tests))).
The second that a copy may fall short is within the 2 s that a promise leaves to spare.

**Tests.** `a_copy_and_a_hold_last_as_long_as_patience_that_grew_in_small_steps` and `a_job_that_is_taken_up_where_it_is_known_gives_its_patience_to_the_next_standby` in standby.rs (at f7f2eda3; [what replaced it](../keepers.md#the-tests)). Both failed before.

**Cost.** 16 bytes a job. A job that is repeated without a pause is copied again about once a second.
