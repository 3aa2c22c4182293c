# storm-6: a lost disk during `replicas add` is taken for a loss of blocks

**Found by** a model that tested the core under load. It came with the fix that counts lost disks among the voters alone.

**How it showed.** In a network that had once replaced a first replica, one disk was lost while a newcomer started. It never rejoined, and its alarm asked for a resume.

**Cause.** The voters were all that any disk named. A newcomer's empty log names those of genesis, which made four, with two kept.

**Fix** (`Disks::voters`). Only kept disks name voters. The argument for that rule never needed the others.

**Test.** `a_newcomers_empty_log_brings_back_no_voter_of_genesis`. The find's script passes, and so does `disks_model`.

**Cost.** None.
