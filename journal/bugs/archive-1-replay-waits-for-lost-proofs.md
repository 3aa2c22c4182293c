# archive-1: a replica waits for ever for proofs that no peer has kept

**Found by** a test of the index of ids, which deleted the archives of all three replicas.

**How it showed.** One replica never served again. The other two did, and `tally status` at first showed no alarm for the blocks that were gone.

**Cause.** Replicas take turns to write checkpoints, so they restart at different heights. Each replays from its own, and shows a block only with a majority's signatures.
A peer signs a block again if it replays it too, and otherwise sends the proof from its archive. The replica with the oldest checkpoint needed blocks that both peers had neither.
It stopped eight blocks on. The same would follow if two replicas were rebuilt from checkpoints, and the third restarted before either had fetched its old blocks.

The alarm needs 30 s of looks with no progress, and the replica looked only when somebody asked for its status. So the first `tally status` never showed it, however late it came.

**Fix.** A peer that lacks a block already ended its stream of attestations at once. Once so many have done that for one block that the rest are no majority, the replica
[passes over it](../../crates/ledger/replica/src/machine/attest.rs). The block is then a gap, as after a peer's checkpoint, and nothing is shown until a later block has its proof.
The replica also looks for a stall every second by itself.

**Weighed, and not built.**

- Counting a silent peer as one that lacks the block. That would end the wait sooner, but the silent one may be able to sign it, and the replayed copy may be the last.
- Having peers sign an old block once they are shown that it is an ancestor of their tip. That would keep the few blocks between two checkpoints, but takes a new call, and every block before them is lost anyway.

**Test.** `replicas_serve_and_raise_an_alarm_once_every_archive_is_deleted` in [damage.rs](../../crates/cli/tests/end_to_end/replicas/store/damage.rs) fails without the fix,
and [proving.rs](../../crates/ledger/replica/tests/rules/proving.rs) has the rule in virtual time. No test tells the alarm's old timing from the new.
