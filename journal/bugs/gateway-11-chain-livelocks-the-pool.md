# After one kill or restart, the whole pool proved an accepted chain's tail for ever

## Found by

A model that tested the gateway and the pool.

## How it showed

A chain of 400 was accepted by a pool of 20 proofs a second, and its dispatcher or gateway was killed or restarted. About 100 committed. From then on every slot made second proofs of the tail, and other accounts waited up to 16 s.

## Cause

A queue that moves arrives unchecked, a backlog is checked newest first, and an account's jobs got their spaced places in the order of their checks. So the chain was turned round. The tail's proofs expired unsent, and each came back with its first, oldest place, ahead of the head.

## Fix

- A dispatcher gives an account's places by nonce ([shares.rs](../../crates/pool/dispatch/src/machine/shares.rs)). A job that is checked after its descendants keeps its own place, and they make way at the next tick. An account whose share is full loses its last job, not the newcomer.
- A gateway has the pool hold a job's second proof until every ancestor has a proof or is getting its second (`Job::must_be_held`). A held job is checked, so it then counts against its account's share.

Both are needed, since a chain may lie at two dispatchers.

## Tried and wrong guesses

- Swapping places at each check moves the whole chain once for each of its jobs: 8 million moves for a chain of 4,096. Hence once a tick.
- Sending "checked" with a job that moves would have it charged on arrival, oldest first. But the new dispatcher often has no prover yet, and would space the chain for a pool of one slot. Nor would it order a parent that comes back alone.
- Proving a child again only once its parent *has* its proof makes a chain's second proofs one at a time, five a second in a pool of any size.

## Test

`a_chain_that_has_moved_is_proved_in_its_order_and_within_its_share` and `a_parent_that_comes_back_to_a_full_share_takes_the_place_of_the_last_child` in [accounts.rs](../../crates/pool/dispatch/tests/machine/accounts.rs), and `children_get_a_second_proof_only_once_their_ancestors_have_a_first` in [setbacks.rs](../../crates/gateway/machine/tests/rules/setbacks.rs). All three failed before the fix.

## Cost

A binary search for each checked job in a queue, and a check for each second proof of a child that is held. No format changes.
