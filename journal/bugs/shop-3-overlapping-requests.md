# Overlapping `request` commands gave one id two amounts

## Found by

A model that tested the clients and connectors.

## How it showed

`request 100` and `request 900` under one id both gave a link. The first, paid in full, read `underpaid`.

## Cause

The check and the write were not in one transaction, in the command or in `serve`.

## Fix

The command makes them one. A server's write leaves another amount alone, and its caller is answered by what the file then holds.

## Test

`of_two_requests_that_overlap_under_one_id_only_one_is_kept`. It was seen to fail without the fix.

## Cost

One more read for each request of a server.
