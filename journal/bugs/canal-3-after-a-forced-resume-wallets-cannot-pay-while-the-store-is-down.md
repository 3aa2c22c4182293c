# canal-3: after a forced resume, wallets cannot pay while the store is down

**Found by** a model that tested the fixes of 0.6.0. Release 0.5.0 has it.

**How it showed.** The store was down, and the operator went on with `resume --force`. Six of seven wallets then said that they were checking what they held, until the store was back.

**Cause.** After a resume a wallet reads the header of the last block that it saw, and old headers are in the store.

**Fix.** The tree of header hashes never leaves the disk. After a recorded loss, or once a try has failed, a wallet asks with `skips_store`, and the refusal carries the block's hash with its path under a signed tip. That settles the check either way.

**Options.** A new call would be plainer, but needs a fallback for servers of 0.5.0, which simply ignore these fields. Waiting for a first failure took 8 s for each gateway, which outlasted a command. Asking so in every check would spare the store, but would make every returning wallet's check a refusal, on which clients change gateways.

**Test.** `a_wallet_pays_after_a_resume_while_the_store_that_has_its_last_block_is_down`.

**Cost.** A replica builds that path for each header that is in the store. Wallets of 0.5.0 still wait.
