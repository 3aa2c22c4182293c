# fjord-3: a read that takes about 5 s to cross a slow link was refused every time

**Found by** a model that tested the fixes to gateways and the chain clock. Its report comes first.

Rank 2 (the read never succeeds while the link is that slow). New in b5112f77. **9177c209 does not have it.**

**Promise.** R10 and R6: a committed payment can always be found, at any page size. The commit says that a server which is only slow keeps its reads.

**Steps.** One transaction pays a mailbox 1,024 notes, so its page has 478 KB. The gateway's link from the replicas is limited to 96 KB/s, which carries the feed: the gateway stays `serving`. One `GetNotes` at a time, with no other load.

| Build | Three tries |
|---|---|
| 0774a283 | `OVERLOADED`, "no replica has answered in time", after 8.0 s each |
| 9177c209 | The page, after 6.5, 6.4 and 6.4 s |
| 0774a283 `--control` (ten times as fast) | The page, after 0.5 s each |

**Cause (read).** `take_back` gives the read to a second replica after 2 s. Nothing cancels the first answer, so both share the link. `handle_reply` drops the first when it comes (`awaits` is false), before `stalls.answered`, so it neither answers the caller nor shows that the server is moving. At 8 s `stays_until` takes the second try back too, and `end_older` refuses it. Before, a read that was with a replica was never ended.
By the code, a lone read fails once it needs over about 4 s on a shared link or 6 s at a slow server. For a 2 MiB page of a block that is a link under about 4 Mbit/s, or that much left of a full one.

**Suggested fix.** Take the first answer of either try, and count a late answer as movement even if its read was taken back.

## Fix

A link already counted the bytes of a message that is not whole yet. The server now tells the machine, twice a tick, which of its connections for reads are in the middle of one. No second try on such a connection is taken back ([nor at first a first one](osier-1-read-stays-on-one-servers-slow-link.md)): it may be that answer, or behind it.
A server whose disk hangs sends no such bytes, so its reads still move after 2 s.

| Not chosen | Why |
|---|---|
| Leave a second try with its server for 64 s | It was written and taken out unrun. A read that every server sits on must be refused within 10 s, and that is alder-2, which is worse |
| Take the first answer of either try | The two still share the link, and the page crosses it twice |
| Count any arriving bytes as a late answer from that server | A server whose disk hangs still sends prompt answers from memory. One of them in every 2 s would keep all its reads there |
| Read the call's id from the unfinished message | A message holds several answers, and those behind it are making progress too |

At first the word ended with the answer's last byte. A test then lost a page of 30 s to a look that fell between that byte and the answer's reaching the machine. The word now lasts a tick longer.

## Tests

`a_read_whose_answer_is_arriving_is_begun_only_twice_however_long_that_takes` and `only_a_second_try_waits_for_answers_that_arrive_and_only_on_its_own_connection`, in [disks.rs](../../crates/gateway/machine/tests/rules/disks.rs).
End to end, `a_page_that_crosses_a_slow_link_for_longer_than_any_read_waits_is_answered`. All three fail without the fix.

## Cost

A lock for each connection for reads, 20 times a second. A page that needs over 2 s is sent twice. A second try that is sat on waits 2 s more each time that its look comes within 0.2 s of another large answer on the same connection.
A read of which a server sends nothing for over 6 s is still refused, since that cannot be told from a hung disk.
