# A void got no time for the pool's quote

## Found by

A model that tested the wallet on slow links and with no signal, on real processes.

## How it showed

At a quote of 20 s and `--timeout 14`, `pay` committed, and the `cancel` of a failed key ended as `unknown` after 14 s. Before that it printed `accepted`, which was said of its void.

## Cause

A caller's last limit was the give-up time plus the time-out. A key that has failed, or has just given up, has no give-up time left.

## Fix

[That limit](../../crates/wallet/store/src/shell/waiters.rs) is put off once, by twice the quoted wait. The command line says `accepted` only of a transaction with an order in it.

## Test

`a_void_that_waits_for_its_proof_gets_twice_the_quote_on_top`, in virtual time. It was seen to fail without the fix.

## Cost

None.
