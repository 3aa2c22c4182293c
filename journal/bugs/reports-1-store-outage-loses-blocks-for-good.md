# A short outage of a shared store made every replica forget old blocks for good

## Found by

A model that tried other systems' public bug reports on real processes.

## How it showed

For 10 s a balancer in front of the bucket answered with a page and status 200, or with "no such key". Afterwards no payee of an old block could claim, restarts did not help, and backups had stopped. Every byte was still in the bucket.

## Cause

A block that once read as damaged was dropped from `archive/held`, and only a peer could put it back. With a shared store one event condemned it on every replica.
The page also passed for the store's mark, since that was only asked for with `HEAD`, and a write that did not read back deleted the object.

## Fix

- When no peer has the top of a gap, [the replica](../../crates/ledger/replica/src/backfill.rs) reads its own slots again. It takes a block back if all of it passes its checksums and it is the parent of the block above. That also mends a folder that an earlier release left with such gaps, and withdraws the alarm.
- [Damage](../../crates/ledger/files/src/damage.rs) counts only when two reads in a row meet it, and the second goes past the cache.
- [The mark](../../crates/ledger/history/src/marks.rs) is compared by its contents.
- An object that does not read back is written again. If that fails too it is doubted, so that its name and size do not pass for it, and never deleted. The same holds for a backup's piece that the scrub finds wrong.

## Tried and wrong guesses

- Treating only a 416 as "past the end" mends the page and nothing else: "no such key" is exactly what real loss looks like. No reading of one answer can tell them apart, so the verdict had to become revocable.
- A slot that passes its checksums is not enough. A crash can leave slots above `held`, and after a loss of blocks those are of another chain.
- Own slots come after the peers, not before: a block with a wrong link passes every checksum, and would be taken back for ever.
- Comparing the mark's contents would have let one flipped bit in it shut a replica out of its store. A mark that differs is accepted if the store says "no" to a name that nobody wrote, which a page does not.

## Test

`blocks_that_every_replica_has_given_up_come_back_when_the_store_shows_them_again` in [outages.rs](../../crates/cli/tests/end_to_end/replicas/store/outages.rs) and `a_page_of_apology_passes_for_no_store` fail on 71001ba. Two tests in [faults.rs](../../crates/ledger/archive/tests/archive/faults.rs) show which slots are taken back.
[search.rs](../../crates/cli/tests/end_to_end/replicas/store/search.rs) gives five kinds of false answer, once and for a spell, to one replica and to all, and then restores what is listed. It also fails every replica's reads of its archive and of a folder store in four ways, while it runs and while it starts.

## Cost

A read that meets damage is made twice. A replica with a gap that nobody can fill spends up to half of one thread on trying its own copy. Nothing on a payment's path changes.
