# A new account did not void a lost cancel again

## Found by

A model that tested a shop's wallets on real processes.

## How it showed

A restore lost an account's first claim and a cancel. The phone said that it voided the key again, and was online three times. The tablet then paid the key.

## Cause

Owed voids were made only for an open account, and only when the wallet was opened or had read the chain again. A command waited for them only if it had found the loss itself.

## Fix

A note to open the account with is enough. Voids that must be put off are made as soon as the account can transact, also in a wallet that stays open. Every command
that has reached the network waits for the voids that back a final answer, which includes the failures that 447d41e left in the file.

## Test

`a_lost_void_is_made_again_as_soon_as_a_new_account_can_be_opened`. It was seen to fail without the fix.

## Cost

A command that finds such a void takes a transaction longer, or up to `--timeout` while the provers are down.
