# fjord-3: a read that takes about 5 s to cross a slow link is refused every time (open)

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

## What became of it

One fix was written and taken out unrun: leaving a second try with its server for 64 s. The test of a read that every server sits on demands a refusal within 10 s, and that is alder-2, which is worse. Taking the first answer of either try would not be enough, since the two share the link. The gateway must see that a reply's bytes are coming. [The known issues](../../docs/known-issues.md) lead to its test.
