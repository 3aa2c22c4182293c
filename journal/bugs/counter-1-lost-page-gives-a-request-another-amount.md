# One lost page gave a request another's amount

## Found by

A model that tested the wallet and its HTTP API, on real processes.

## How it showed

The disk lost one page of the write that saved a request for 900. After a further request for 3, a payment of 3 under the first id read `underpaid: false`. 71001ba does the same.

## Cause

[wallet-4](wallet-4-flipped-bit-pays-twice.md)'s fix counted the requests, and SQLite counted them by their index. The next request took the lost row's number, so both ids found it.

## Fix

Each opening holds the requests, the settings and the dropped orders against their indexes. The dropped orders have a sum too ([counts.rs](../../crates/wallet/store/src/store/counts.rs)).

## Test

`a_page_whose_write_the_disk_lost_gives_no_request_anothers_amount` in [damage.rs](../../crates/wallet/store/tests/damage.rs) was seen to fail without the fix. It covers only the requests.

## Cost

Each opening reads the requests' table as well as its index. That was not measured.
