# crush-4: refusals crowded out payments at a full gateway, long after the load had fallen

**Partly open.** A model that tested overload found it, in 0.5.0. It is the overload half of record-10.

**How it showed.** After 18 s at well over twice their limit, two gateways on a quarter of a core never recovered within the run. Of the taps made 10 to 24 s after the fall, 48 to 87% had no receipt within 5 s.

**Cause and fix.** Shed payments came back as new ones, since wallets build them anew and clients copied them to the other gateway. Payments also waited behind questions and reads before they reached their lane.
[Why a full gateway stayed full](../refusals.md) has the three changes, the runs and the attempts that failed.

**Wrong guess.** We took the cost of a refusal for the cause, and first tried longer pauses and less sorting. None of that ended the overload.

**Tests.** `a_shed_payment_that_is_built_anew_is_still_a_retry_and_its_payers_next_one_is_not`, `payments_pass_the_reads_and_questions_that_came_before_them_and_starve_neither` and `no_payment_is_copied_or_moved_to_a_server_that_sheds_its_own`.

**What is left.** The gateways now recover by themselves, but only as the shed payments give up, 15 to 20 s after the fall. Until then some new payments are shed too, and the case allows 5%.
A round takes about as long as a payment may wait in its lane, and refusals still take much of it. About one new tap in six also comes from a wallet whose earlier payment is still open. Its case stays as an expected failure.
