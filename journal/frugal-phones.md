# A cold payment in three datagrams

## The problem

[At full size](where-0.6.md) gateways spent more on sending than on computing. Captures showed that a cold payment took eight datagrams, of which five only guarded against trouble:
a scout to a second gateway and its answer, a probe that left just before the receipt came and its answer, and a second receipt. While a region was gone, a cold phone's p99 was still 0.85 s or more.

## What was built

| Change | Saves | What still guards |
|---|---|---|
| The acknowledgement says what nearly all payments take at that door, and the phone probes only after that | 2.4 | The probe, later |
| A steady phone sends no scout, and copies its call at the first silence | 2 | A phone whose answer once came late sends scouts for 100 payments |
| The second receipt is kept for 2 s, and sent only for a probe | 1 | The same bytes, to the same address, within the same threefold bound |
| A read is acknowledged only if it takes over 25 ms | 1 of a read's | The phone waits 25 ms longer |

A bit in the packet's head asks for the last two. Gateways of 0.6.0 echo it unread, and wallets that do not set it get what they always got, with two more bytes in the acknowledgement.

**A mailbox page with a note takes three datagrams, and the aim was two.** It has two headers and two paths, which are 1,430 bytes on a small ledger and grow with it. Only a new form of page could fit one packet.

## In virtual time

The real machine and the real door, with 4,000 phones, round trips of 50 to 200 ms, six gateways in three zones, and payments of 280 to 405 ms. `tests/virtual_time/races.rs` of `tally-client` prints it.
"0.6.0" is today's machine with that release's timing. Waits are in ms.

| Scene | 0.6.0: p99; longest | Datagrams | Proofs | Today: p99; longest | Datagrams | Proofs |
|---|---|---|---|---|---|---|
| A calm payment | 585; 601 | 8.4 | 1 | 585; 601 | **3.0** | 1 |
| Its claim | 585; 601 | 9.4 | 1 | 585; 601 | **4.0** | 1 |
| A read | 204; 205 | 3 | | 204; 205 | **2** | |
| A read of a note | 204; 205 | 4 | | 204; 205 | **3** | |
| 2% loss each way | 679; 1,116 | 8.6 | 1.035 | **752**; 1,087 | 3.3 | 1.038 |
| 10% loss | 921; 1,141 | 9.7 | 1.166 | 929; **1,790** | 4.3 | 1.165 |
| Up to 30 ms of jitter each way | 624; 801 | 8.5 | 1 | 622; 652 | 3.8 | 1.003 |
| The radio takes 260 ms to wake, one time in ten | 815; 857 | 8.6 | 1 | 807; 859 | 5.2 | 1.005 |
| A region is gone, and no phone knows | 842; 877 | 8.7 | 1 | **794**; 824 | 4.0 | 1 |
| The same, for a read | 672; 680 | 5.0 | | 452; 460 | 3.7 | |
| The 4 s in which it goes | 1,032; 1,297 | 8.7 | 1 | **1,260; 1,463** | 3.7 | 1 |

**Two things got worse.** A payment whose gateway dies between the acknowledgement and the receipt is moved about 200 ms later, which no design can avoid that sends nothing before the receipt is due.
And a lost receipt now costs a round trip. **A phone on a mobile network will often be wary**, and then takes five datagrams, not three.

## The rivals

[One patch](frugal-phones-rivals.patch) holds them all, each behind a variable. It applies to 4efda95c. There a steady phone's margin was 30 ms for all, and the built design had a p99 of 715 with 2% loss and 786 with a region gone.

| In place of the built design | Calm datagrams | What it changes | Verdict |
|---|---|---|---|
| Always a scout | 5.0 | 842 with a region gone | Two packets, and slower |
| A scout only once the answer is late | 3 | 978 with a region gone, 792 with 2% loss. No wasted proof | A dead gateway costs a round trip more |
| Never wary | 3 | 1.093 proofs with a sleepy radio, 1.042 with jitter | A proof costs thousands of packets |
| Wary for 8 payments | 3 | 1.043 and 1.035 | The same |
| Two receipts at once | 4.0 | 656 with 2% loss | The best under loss, for a third more packets |
| No second copy at all | 3 | 806 with 2% loss, 999 with 10% | The copy costs only memory |
| A probe after 250 ms | 5.4 | 1,007 as a region goes, 692 with 2% loss | Pays always for a rare moment |
| A probe after a fixed 425 ms | 3.0 | 4.6 datagrams if payments take 120 ms longer, against 3.2 | Fails just when the load rises |

## On processes

[A script](frugal-phones.py) runs three gateways in three zones, and 150 cold taps a second with their mailbox reads and claims. Each cell is the median and the p99 of about 1,500 taps, and the datagrams for each.
**Each row is one run on three cores of a very busy machine**, and the new program was a development build, with the 30 ms margin but for the last row. Trust the counts. Every audit was clean.

| Servers | Wallets | Calm | 2% loss | A gateway frozen | Wasted proofs | Valid |
|---|---|---|---|---|---|---|
| 0.6.0 | 0.6.0 | 347; 512; 18.9 | 354; 548; 19.4 | 376; 721; 20.1 | 0.7% | Yes |
| New | New | 362; 503; **10.1** | 363; 541; 10.9 | 382; 686; 11.6 | **2.8%** | Yes |
| New | 0.6.0 | 377; 570; 19.1 | 355; 551; 19.5 | 373; 695; 20.1 | 2.0% | One late second |
| 0.6.0 | New | 352; 486; 17.0 | 356; 508; 18.0 | 412; 714; 18.0 | 1.6% | One late second |
| New, with the final margin | The same | 361; 506; 10.0 | 366; 624; 11.0 | 376; 690; 11.5 | 1.7% | One late second |

The waste may be the machine's noise, as the third row suggests. But every phone of a benchmark starts steady, so a stall of 30 ms costs a proof there. We gave near phones their old margin back, since only far ones decide the p99.

## Silence as overload

We also tried a phone that sends nothing more for a while after a silence, and then at pauses that double. Three gateways read 75 packets a second in all, a handshake counts as three,
and 150 taps a second come for 20 s, between 15 a second. Calm is a p99 under 1 s, and was watched for 45 s.

| Phone | A buffer of 2.7 s: paid a second; dials a tap; calm after | A buffer of 0.1 s | p99 with 10% loss |
|---|---|---|---|
| 0.6.0 | 16; 3.9; never | 13; 6.7; 34 s | 921 |
| Today's | 26; 3.7; never | 23; 5.4; 23 s | 929 |
| Quiet for 1 s | 27; 3.6; never | 23; 4.9; 27 s | 1,523 |
| Quiet for 3 s, and no dial for 8 | 38; 3.4; 42 s | 20; 5.3; 36 s | 1,968 |
| No dial at all | 39; 0.2; never | Not run | |
| Quiet for 1 s, and no dial at all | 51; 0.05; 39 s | **65**; 0.07; 19 s | |

**None is in the product.** Quiet alone halves the packets and pays no more, because handshakes take their place: once one connection has got through, a phone no longer trusts datagrams, and its dials are free.
A phone cannot stop dialling, since a network that blocks UDP looks the same to it. So the gateway must first give handshakes a fixed share, and keep no long queue. The last row says that a quiet phone then gets 87% of the limit.

## What we got wrong

- **We first made a phone wary after any lost packet.** With 2% loss that cost 0.8 datagrams, for a p99 of 706 against 715. A scout guards against delay, and not against loss.
- **A read with no acknowledgement gave no round trip.** A phone that only read never learned that its network had become slower, and dialled every time. An end-to-end test found it. A reply now says which copy it answers.
- **The stored round trip was allowed to be a quarter off.** That is more than a steady phone's margin, so it is now written when it moves by 10 ms.
