# Ctrl-C during `restore` left a hidden wallet with the keys in the clear

## Found by

A model that followed up other tests' leads about the clients.

## How it showed

A restore that waited for the network was interrupted, repeated, and given a passphrase. The first one's `.tmpXXXXXX/wallet` was still there, and paid with no passphrase.

## Cause

The keys were written to a folder with a random name before the first call, and only a clean exit removed it.

## Fix

A new file gets its keys just before its name. While a restore reads the chain, they are sealed under a random passphrase that only the process has. The folder is now `.NAME-unfinished`, and the next `new` or `restore` of that name clears it. That also covers a kill between the last write and the rename.

Folders that an earlier release left are not removed, since nothing ties their names to a wallet. The upgrade notes say to delete them.

## Tried and wrong guesses

A handler for signals would miss a kill, a power cut and every app. A fixed name alone leaves the keys until somebody tries that name again. Renaming first and writing the keys after would let a crash leave a wallet with none.

## Test

`a_restore_that_is_killed_leaves_no_keys_and_the_next_clears_the_rest` in [phrases.rs](../../crates/cli/tests/end_to_end/wallets/phrases.rs). It failed with the keys written first.

## Cost

A restore runs Argon2 three more times, and a new wallet takes one more synced write. A second `new` or `restore` of a name that is being made is refused as in use.
