# maple-1: a copy was ruined by the crashed file's journal, if it was newer or only requests had been made since

**Found by** a model that tested the fixes to wallets. 0.5.0 has it too. It is what the fix of [pocket-2](pocket-2-backup-is-ruined-by-the-journal-of-the-file-that-it-replaces.md) left.

**How it showed.** A shop's wallet was copied, made 60 requests and was killed in a write. The copy was put in its place, and was then called damaged. So was a copy that had gone on elsewhere.

**Cause.** SQLite plays a journal into whatever file has the name. The wallet dropped one only if the file had had fewer writes than the `-lock` file counts. Requests count no write, and a newer copy has more.

**Fix.** SQLite draws a nonce for each journal. The layer under it now writes that into the file's header, in four bytes that SQLite never reads and no checksum covers.
The journal's own file therefore has either that nonce, or the one in the header that the journal has saved. A journal beside any other file is dropped. A copy with the saved nonce is the file as it was, so the journal changes nothing in it.
The counts still decide for a journal of 0.5.0, and for a write of over 32 MiB, whose journal may not have the header yet.

| Considered | Why not |
|---|---|
| Counting every write | It does not show a newer copy |
| SQLite's own counter of changes | A copy that has had as many writes elsewhere has the same |
| A random mark in the `-lock` file | It must be synced before each write, and requests are written without that lock |
| Dropping the journal if the file passes every check | A half-written file can pass, and dropping its journal is worse than this bug |

**Test.** `a_copy_that_has_gone_on_elsewhere_is_not_ruined_by_the_journal_of_the_file_that_it_replaces`, in the store's `damage.rs`.

**Cost.** No write, read or sync more, and no change of the format.
