# seeds-4: after a rollback to before a removal, the alarm asked for a resume that was refused

A model that ran the recovery simulation on new seeds found it: 4106171 of `no_rollback_of_a_notarized_block_is_served`, "a wait never ends". It was not shown on real processes, and lost nothing.

**How it showed.** A network had gone from five replicas to three. The three disks went back to when there were five, and one of them was then excluded. Its alarm said to resume, and the resume found no need without `--force`.

**Cause.** The machine's. Two sound disks of five voters admit nobody, and the removed two never answer. But a resume counted as needed only once two of the three members were lost.

**Fix.** One lost member is enough, if no chain would admit it and all the others answer from behind their gates. A member that is running, silent or yet to open its log may still change that, so it means waiting as before.

**Test.** `a_disk_that_only_removed_voters_could_admit_needs_a_resume`, which failed without the fix. The seed passes with it.

**Cost.** None.
