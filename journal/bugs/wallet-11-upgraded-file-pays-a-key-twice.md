# An upgraded file paid a key twice

## Found by

A model that tested the wallet on real processes.

## How it showed

A phone failed `rent` and paid it with `--again`. A tablet on 447d41e ran `balance`, and was then updated. Its history lacked the payment, `pay` said `failed`,
and `--again` committed a second time.

## Cause

447d41e stored the void as a committed rotation under the key, and left that row alone when the payment followed. The migration deleted the false row, and
nothing put the payment back, though its transaction was in the file.

## Fix

The file has version 6. Once it has the keys, `store/mend.rs` holds the committed orders against the records of the stored transactions, and rebuilds the orders
and the statement if they differ. That also mends files that 71001ba has migrated wrongly. A key that the ledger holds twice gets a second row, so the history
and the statement show both payments.

A file with a passphrase is mended only when it is unlocked. Until then `receipt --offline` said `not_found` of such a payment, and `history --offline` left it out, as a run with 447d41e showed. No key is needed to
count the transactions' outputs, so a file that has fewer payments than those now says `unavailable`. A sound file still answers.

## Tried and wrong guesses

- Inserting only the missing order was dropped on paper. A statement's row names its orders by a range of places, so one in the middle renumbers all that
  follow.
- The report asked for an alarm when a key commits a second time. That would have shut every account that the bug has already hit, on every device and after
  every restore.
- Emptying the statement in the migration would have been a free trigger, but takes `history --csv --offline` from a sound file with a passphrase. A setting
  marks the file instead.

## Test

`a_payment_that_followed_its_keys_void_is_put_back_from_its_record`, on three files that 447d41e and 71001ba wrote: before the migration, after it, and after
the second payment. It was seen to fail on the code of 71001ba. `a_file_that_lacks_a_payment_denies_none_before_it_is_unlocked` failed without the count.

## Cost

71001ba no longer reads a file that this release has opened. The first opening reads every stored transaction once. In a rebuilt file, history cursors from
before it name other places.
