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

If the account's money was lost too, it can make no transaction, and so no void. The phone still said that it voided the key, and repeated `failed`. It now says that another device can pay the key,
and answers `unknown` to a repeat or a cancel until the void is back. A device that is first to use the new money can still pay it, which is [client-7](client-7-failed-key-is-paid-by-another-device.md).

## Test

`a_lost_void_is_made_again_as_soon_as_a_new_account_can_be_opened`. It was seen to fail without the fix, and so was `a_failure_is_not_called_final_while_its_lost_void_cannot_be_made_again`.

## Cost

A command that finds such a void takes a transaction longer, or up to `--timeout` while the provers are down.
