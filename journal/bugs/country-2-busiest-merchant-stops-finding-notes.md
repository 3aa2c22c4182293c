# country-2: the busiest merchant stopped finding notes in a spike

**Partly open.** It was seen in [the country's evening](../country-with-a-window.md), with 100,000 taps a second from 245 to 305 s.

**How it showed.** The merchant gets 5,000 notes a second in the spike, and 1,500 outside it. Its notes came up to 72 s late. It had not quite stopped:

| Seconds | Notes found | Meanwhile |
|---|---|---|
| 245 to 250 | 5,000 a second | |
| 251 to 259 | 5,600 in all, and then it caught up | Mirrors refused up to 4,500 reads a second |
| 268 to 282 | About one page, of 1,024 notes, in 2 s | Mirror 0 sent 4 to 9 MB of pages a second in place of 29. The reads waiting at each gateway of its zone rose from 1,000 to 18,000 |
| 283 to 320 | None | Gateways shed reads, and refused others that had waited 8 s |
| 321 to 333 | One page a second | The queues were draining |
| 339 to 343 | Up to 47,000 a second | The queues were empty |

**Cause.** A slice left out a mailbox that had over 256 notes in its block. At eight blocks a second that is 2,048 notes a second. In calm the merchant has 190 in a block, and its gateway answers from memory. In the spike it has 625, so *every* page came from a mirror, just when the mirrors were fullest. It had to get five pages a second there, and three things keep a reader from that:

- A full page waits at the gateway by its size, and then twice at the mirror, for a quick thread and a slow one.
- A wallet takes a page of over 1 s for a slow link, and stops reading ahead.
- Only every second mirror lists mailboxes, so that another can check the list. Mirrors 0, 2 and 4 sent over 90% of the pages' bytes.

Mirror 0 slowed in the second in which it first deleted old blocks, and its disk was then busy for about 60% of the time. Mirror 2 began to delete at that time too, and did not slow. That difference is not traced.

**Fix.** A slice carries up to 2,048 notes of one mailbox, which is 16,000 a second. A merchant that is less than 8 s behind then needs no mirror or replica.

**Test.** `a_shop_with_ten_thousand_notes_a_second_is_served_from_the_feed` in [listening.rs](../../crates/gateway/machine/tests/rules/listening.rs). It fails with the former limit. The spike itself was not run again for this entry.

In `watches.rs`, the helper that pays now splits its notes over transactions, since one holds only 1,024. Its two tests of an overflow assert what they did, with 2,049 notes in place of 257.

**Cost.** The merchant's gateway builds its pages on the thread that payments cross. By `NOTE_COST` that is a tenth of the thread at 5,000 notes a second, and it was not measured. A stranger who listens to such a shop at every gateway now gets its notes into every slice. Eight shops of an eighth of the size allowed that before.

**Wrong guesses.**

- *A read was lost, and asked again only after its time-out of minutes.* Single pages kept coming, which shows only when the notices are counted by when they came, and not by when they were tapped.
- *The gateway's window for replicas blocked the queue's head.* It narrows only when a replica refuses, and none did until 289 s.
- *The wallet should read further ahead when pages are slow.* A gateway lets one client have 2 MiB of reads under way, which is a few full pages. At 2 s each that is still too few.
- *Reading waits for a refused claim, or for the check of positions.* The mailbox waits only for reads of the account and checks of blocks, and the load's wallets check no positions.
- *It is the 73 s that were seen on 0.6.0.* That release sent whole blocks, and had no such limit.

**Listeners are another case.** Of the notes to phones with the app in front, at most 0.3% took over 3 s until 285 s, while the merchant was already far behind. From then to 315 s it was 4 to 14%. That fits the shedding: a subscription is a read like any other at the gate, its refusal brings a pause of up to 30 s, and `OVERLOADED` is not tried at another gateway.

**What is left.** That pause hits the merchant too. After it, the merchant is past the gateway's 8 s of blocks, and catches up only when the mirrors' queues are empty. Neither of these was tried:

- A share of the gate for subscriptions that the gateway can answer from memory.
- Choosing by its tag which half of the mirrors lists a mailbox. That would let twice as many mirrors serve pages. But beside a gateway of 0.6.0, one mirror could then both list a mailbox and confirm the list.
