# One flipped bit in the leader's checkpoint kept every other replica from being rebuilt

## Found by

A model that tested the core, on real processes.

## How it showed

With one bit flipped in the leader's `accounts-*.run`, an empty follower exited at each start, naming its own staging folder. The leader had no alarm.

## Cause

The sender checksummed whatever it read, so the transfer passed. The receiver found the damage only inside Raft's install, where any failure is fatal, and never told the sender.

## Fix

The receiver checks the staged files before Raft hears of them. A failure fails only that transfer, and it tells the sender, which then reads its own checkpoint through.
So does a sender that cannot read a file. One that finds damage raises an alarm, withholds the checkpoint from peers and backups, and
[mends it](../../crates/ledger/replica/src/checkpoint/mend.rs) at its next checkpoint, from a peer or from its memory. See also [the twin files](history-1-twin-checkpoint-file.md).

## Tried and wrong guesses

- Having the sender set its ledger aside and exit would stop a network of three, since the receiver is empty at that time.
- Letting the follower fetch from another replica is unsafe: the leader takes the answer to mean that the follower holds the leader's checkpoint, and another's may be older.
- Comparing with the manifest's checksum while sending would miss pages that are whole but wrong. The receiver's check finds both kinds.
- Counting every `EIO` in the ledger's folder as damage would have set a sound ledger aside after a failed *write*. Only reads count.

## Test

`replicas_whose_checkpoints_have_rotted_mend_them_and_rebuild_an_empty_one` in [disks.rs](../../crates/cli/tests/end_to_end/replicas/disks.rs). It fails on the earlier program.

## Cost

The follower waits for the leader's next checkpoint, up to a minute by default. The protocol has one more call, `DoubtCheckpoint`. A leader of an earlier release does not mend itself, so its follower retries until the lead moves.
