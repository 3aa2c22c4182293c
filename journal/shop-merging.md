# Merging a pair's requests

## The problem

Requests live in two files and not on the ledger. In 0.5.0 each file took whatever the other sent. So a killed leader brought back changes that it had never confirmed, and they overturned the survivor's answers
(books-3, trail-6). And a cursor into a file could not tell it from its backup (books-2).

## Whose form stands

| Option | Verdict |
|---|---|
| Check every copied change as a local one | The follower would refuse a withdrawal that the leader confirmed, if it read the late payment first |
| The leader's stands, and the follower's is checked | Right for a killed leader. But with two servers starting together nobody leads. And a server that starts first on a backup would turn all of its partner's late payments into sales |
| Share a change before saving it | The leader can answer `paid` while the change is on its way |
| Mark each change as confirmed | A second write for each link |
| **The leader's stands, or else that of the one that led last. The other's is checked, unless it had already judged the payment in dispute** | Built |

Each file keeps when it last led, and the chain clock of the last payment that it read while its requests were the pair's. The second is a lease of 1.5 s that the server renews.
I first meant to take the newest payment in the file at its start. But `tally wallet balance` on a killed leader's file, or a paused leader that wakes, reads payments that it never answered for.

A refusal travels in the answer to the copy, so it needs no order between the two directions. If that answer is lost, the same rows come again and are refused again.

## Where a copy goes on

| Option | Verdict |
|---|---|
| The file's number, a row and its id | That was books-2 |
| A list of epochs in each file, as Kafka's leaders have | Only changes travel after a restart. But closed requests have no row, and it mends no file that the bug has marked |
| **A random number for each pass** | Built. Each start of a server sends everything, at about 300 bytes for an open request and 90 for a closed one |

The leader's own pass outlasts a restart of the follower, so new links are shared again as soon as the follower has the backlog.
A closing deletes the newest rows, whose numbers SQLite would give out again. So the file keeps the highest.

## What two servers cannot settle

If both lead while parted, one can confirm a withdrawal while the other says `paid`. See caveat-32 in [bugs](bugs/README.md).
