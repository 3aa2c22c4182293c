# record-13: four answers that broke the gateway's own rules

**Found by** a model that recorded clients under load, and checked each answer.

| How it showed | Cause | Fix |
|---|---|---|
| `accepted` with a tip past the deadline | Only senders were kept from the word near a job's end. `GetOutcome` heard it until the job's next review, up to 4 s later | [One rule of time](record-2-accepted-payments-miss-their-deadline.md) for every caller |
| `accepted` after 20 s with no block | `GetOutcome` again. A gateway that restarted in the outage also took its first block for a new one | Nobody hears it until a block has followed another here within 20 s |
| `POOL_FULL` with no time to return | A claim's turn can be under a millisecond off, which was rounded down to 0 | Every time to return is at least 1 ms |
| A starting gateway answered a waiting `GetNotes` at once | Listeners were parked only beside a chain | They are parked without one. The first block wakes them all, and their waits end without it |

The first three causes come from reading the code. We made each show in virtual time, and did not run the load again.

**Tried and wrong guesses.** A header's clock could have told a restarted gateway how old its first block is, but only against a date that may be wrong.

**Tests.** In [quotes.rs](../../crates/gateway/machine/tests/rules/quotes.rs), `an_overdue_job_is_not_called_accepted_as_its_deadline_comes_and_goes`, `nobody_hears_accepted_after_20_s_with_no_block_even_from_a_gateway_that_has_restarted`
and `a_pool_that_is_full_for_under_a_millisecond_still_gives_a_time_to_return`; in listening.rs, `a_gateway_that_has_had_no_block_holds_a_listener_until_its_note_or_its_time`. Each fails with its fix taken out.
The case of the starting gateway on real processes fails on 04ffbbc, and passes now.

**Cost.** A gateway that starts during an outage of the ledger says `accepted` to nobody until blocks come.
