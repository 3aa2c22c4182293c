# What a transaction costs a gateway

Unless it says otherwise, each figure is one run on a 32-core machine with a load of 20 to 100 from other work. The same program differed by
up to a third between runs there, so trust the counts and the large ratios.

## The roofline

For each transaction a gateway must verify one signature (7.5 to 9.4 µs in a batch of 512, and 46 alone), hash its intent, decrypt and
encrypt about 2 KB, and change one entry in a table that no cache holds. That is about 12 µs. `tally bench-ledger` at 76,000 to 99,000
a second measures 18 to 26 µs, of which verifying is 39%, and the machine's one task about a fifth.

At the evening peak a payment also brings three reads, and calls come a few at a time. What counts then is how often the process writes and wakes.

## What each change gained

| Change | Before | After |
|---|---|---|
| Batches spaced by the time that the block stays open | One every 2 ms, so up to 62 a block | At most 12 a block, and in virtual time no proof that came over 3 ms before the close missed it |
| Reads sent on every 5 ms to one replica, and jobs every 1 ms, when busy | 6,000 writes a second at 1,600 transactions a second | 2,500 to 3,600. The gateway's own CPU hardly moved, and the replicas' fell from 303 µs to about 200, though that build also had faster trees |
| A frame's accounts fetched in one tight loop | 5.5 µs in the machine (`examples/cost.rs` of d92b42f) | 4.7 |
| The intent's fields copied out, and clones and frees moved to other cores | 3.0 µs, side by side | 2.8 |

Each gap between batches is half of the time that is left. One late batch just before the close would be cheaper still, but a timer that
fired late would then cost 40 ms of payments a whole block.

A listener takes 241 bytes in the machine with the system's allocator, and 398 with mimalloc, counting the room that its tables have spare.

## What did not help

- **Napping between polls.** We made each worker thread sleep to the next beat before it looked for I/O. At 2,400 transactions a second,
  one gateway took 416 ms of CPU a second without it, 406 with a beat of 1 ms and 362 with 2 ms. With one thread as well it woke 600 times
  a second in place of 2,800, and took 348. We had expected to halve it. The profile is flat, at 30% kernel, 10% signatures and 8% in the machine.
  A gain inside the noise was not worth a wait on every hop. That was wrong: the busy machine hid it ([home-thread.md](home-thread.md)).
- **The machine under a lock**, called from each connection's task, was not built. It saves no wake-up, since Tokio runs a woken task next
  on the same thread, and a block of 32,000 receipts would stall every connection.

## What is left

The machine is one thread, at 2.8 µs a transaction alone and about 3.7 in the server. So one gateway ends near 270,000 to 350,000 a second
by calculation, and more load needs more gateways. Nearly all of that time is waiting for memory.
