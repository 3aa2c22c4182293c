# A backup from before an earlier loss replaced the survivor's chain

## Found by

A model that tested backups and restores.

## How it showed

Two disks were restored from a backup of the chain before the last resume. The next resume served that chain: a payment that the survivor held was gone, and one that had been declared lost was back.

## Cause

Once every replica had heard of a loss, any mix of disks joined, and Raft took the newest term.

## Fix

The resume compares the disks by their blocks' hashes before it changes anything. It goes on from a sound disk of the newest chain that holds every other disk's last payment.
Disks of that same history keep their logs, and Raft chooses among those. The others set their data aside and are rebuilt. If there is no such disk, it refuses and lists them.

## Tried and wrong guesses

- Choosing the one disk with the highest block would lose commits: a crashed survivor's log reaches up to 32 blocks past its archive. Within one history Raft's choice is the right one, so the resume only picks the history.
- Log positions cannot show which history a disk has, since both use the same ones.
- Letting the newest chain win is wrong for a drill's backup.
- The first comparison left out what a disk held only in its log. [chain-7](chain-7-rollback-to-before-an-addition.md) mended that.

## Test

`a_second_resume_refuses_a_backup_that_holds_payments_lost_in_the_first` in [histories.rs](../../crates/cli/tests/end_to_end/replicas/restores/histories.rs). It failed against the program of 71001ba.

## Cost

The resume makes two more calls to each replica, and needs every one to run this release. Its announcement has new fields, and one from 71001ba's `tally backup resume` is refused.
