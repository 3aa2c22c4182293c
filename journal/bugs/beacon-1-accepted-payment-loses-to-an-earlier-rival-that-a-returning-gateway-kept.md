# beacon-1: an accepted payment lost to an earlier rival that a returning gateway had kept

## Found by

A model that tested the fixes for `accepted`.

## How it showed

1. A gateway was cut off, and took five payments in its first half second alone. Ten seconds later another called their rivals accepted. The cut healed, and the first five committed.
2. Five payments were accepted, every gateway was killed, and theirs started last. Meanwhile their rivals were accepted too, and lost.

## Cause

Promised jobs are spared when a gateway has been cut off, and come back from its journal, on the ground that the others know of them. In the first case they never had: a job counted as promised before any peer had heard of it.
In the second they had known, but only in memory.

## Fix

- A job is promised, journaled and copied only once every running gateway has heeded its hold.
- A hold of a gateway that is gone still keeps rivals from being accepted. Before, it lapsed after 3 s, in the belief that a standby had taken it over.
- Each gateway knows each peer's journal as *unknown*, *named* (all its jobs have holds here) or *settled* (none can commit). It promises nothing while one is unknown. Gateways tell each other which are settled, so restarts in turn beside a dead gateway cost nothing more.

The last also covers the pool's room when dispatchers restart together with the gateways, which [trail-4](trail-4-payments-accepted-while-a-gateway-is-away-expire-when-it-returns.md)'s fix cannot.

## Options that were not built

| Option | Why not |
|---|---|
| Journal whether a caller was told | A second write before each answer, and it does nothing for the second case |
| Standbys journal their copies | Twice the writes, and the standby may be away as well |
| No promise until every listed gateway has been heard | One dead gateway and one restart would end `accepted` for an hour |
| Pass a gone gateway's holds on to those that start | It would spare the wait for its jobs to end, which is usually seconds |

## Test

In evidence.rs (at f7f2eda3; [what replaced it](../keepers.md#the-tests)), `a_payment_that_no_peer_has_heard_of_outlives_neither_a_cut_nor_a_restart` and `a_nonce_is_not_promised_again_while_only_an_absent_gateways_journal_has_its_payment` failed before.
`gateways_that_restart_in_turn_tell_each_other_that_an_absent_one_has_left_nothing` guards the cost.

## Cost

`accepted` comes one round trip between gateways later, since the copy and the write now follow the hold. A receipt comes no later.
If every gateway restarts and one stays away, nobody hears `accepted` until it is started or revoked, or for an hour. An alarm says so after 90 s.
