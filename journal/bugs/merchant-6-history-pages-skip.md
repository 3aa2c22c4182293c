# History pages left out payments that committed between two pages

## Found by

A model that tested a merchant's tools.

## How it showed

Of 300 pending payments, 200 were on no page once their batch had committed.

## Cause

A cursor held an order's place, and an order moves to the top when it commits.

## Fix

An order remembers the place that it left. A [cursor](../../crates/wallet/store/src/store/history/bookmark.rs) holds the place of the last order that had committed at the first page, and any that has committed since is listed where it stood.

## Tried and wrong guesses

- Listing the moved orders at the end repeats those that an earlier page had shown as pending.
- The top place is no fixed mark: a withdrawn order is deleted, and its place is used again. That of the last committed order is one.
- The statement counts on committed orders standing in the ledger's order, so they must still move.

## Test

`history_pages_list_once_what_commits_between_them` in [books.rs](../../crates/cli/tests/end_to_end/wallets/books.rs) failed before the fix.

## Cost

A column in the wallet file's version 6. A cursor from before the upgrade is refused.
