# pocket-2: a sound backup was ruined by the journal of the upgraded or restored file that it replaced

**Found by** a model that tested phone wallets and their links.

**How it showed.** A wallet was killed in its first write after an update or a `restore`. The backup that was put in its place was then called damaged.

**Cause.** SQLite plays a journal into whatever file has the name. The wallet dropped one only if the file had had fewer writes than its `-lock` file counts. The step from version 7 counted no write, and a restored file counts from 0.

**Fix.** Each migration counts a write. The `-lock` file also holds a number that only the file's copies share, and a journal beside any other file is dropped. Each opening brings that up to date before any write, so a backup that is killed in its own first write keeps its journal.

**Other options.** A new setting for the number would be read from a half-written table, where a row can seem absent. The file would then lose its own journal.

**Test.** `a_backup_is_not_ruined_by_the_journal_of_the_file_that_it_replaces`, in the store's `damage.rs`.

**Cost.** One more query at each opening. The file's format is unchanged: the number is the high half of the one that seals the history's cursors, which now stays.
