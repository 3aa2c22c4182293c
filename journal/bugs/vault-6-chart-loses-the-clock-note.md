# vault-6: the Helm chart does not keep `chain-clock`

**Found by** a model that tested the fixes to backups and damage.

**How it showed.** The chart unpacks a replica's folder in memory, and linked only `data`, `object-store` and `high-water` to the volume. Once all pods were replaced, the outage was read from dates alone.

**Cause.** The note was added without the chart.

**Fix.** It is linked to the volume too. Pods that all move to other machines fall under [ledger-2](ledger-2-dates-ahead-at-a-restart.md)'s rule.

**Test.** `the_chart_keeps_the_notes_that_a_replica_writes_beside_its_data`, which is the known issue's case, moved. The chart itself has not been run.

**Cost.** None.
