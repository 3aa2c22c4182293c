# backup-20: a resume takes a block that it cannot read for agreement

**Found by** a model that read the code.

**How it showed.** After a rollback that no witness showed, the chain had two histories. A backup of the first held a payment. The one surviving disk had the second, and its blocks at the backup's last heights were damaged. The resume took them for one history and went ahead. In our one run it then found no leader in time.

**Cause.** Two disks counted as one history unless the longer had another block where the shorter ended.

**Fix.** A replica also gives the hashes that its chain tree has of blocks that it cannot read. They can contradict another disk, and never stand for a block. The last block with a payment is compared too.

**Tried and wrong guesses.** Asking for a match would refuse every resume whose survivor has yet to fetch its old blocks, and leave only a choice between those and the newest payments.
So a disk that never had a block at those heights still contradicts nothing. Nothing on it could tell, and a test that is expected to fail shows that.

**Test.** `a_resume_does_not_take_blocks_that_it_cannot_read_for_another_disks` fails on 1c8e7297.

**Cost.** One more field in a replica's answer.
