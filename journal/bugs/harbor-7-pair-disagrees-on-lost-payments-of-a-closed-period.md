# harbor-7: the two servers of a pair disagree on `lost_payments`, if only one had read and closed the period

**Found by** a model that tested the fixes to a shop's books. No release had those fixes.

**How it showed.** Three payments came while one server was down. The other closed their period, and they were lost. `lost_payments` was 3, and after a take-over 0.

**Cause.** A server sent its partner the lost payments that it could name, and not its count of the others.

**Fix.** The last page has that count, and `statements_void_after`. The receiver takes off what it has counted itself, and what it names beyond the sender's names.
Matching stretches of the chain clock was weighed, but those of two losses overlap. Totals are enough, since of one loss a file knows all up to the last block that it read. They come out too low only if each server alone had closed a different loss, with no meeting between the two.

**Test.** `both_servers_know_of_a_lost_sale_that_only_one_had_read_and_closed`. It also shows that a closed request whose payment is lost comes back from the partner. The random test of two files checks that nothing is counted twice.

**Cost.** One more call after a loss.
