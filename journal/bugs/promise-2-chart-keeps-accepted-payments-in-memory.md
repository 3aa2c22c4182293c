# promise-2: the Helm chart keeps accepted payments in memory

**How it showed.** A gateway's journal is in `data/accepted`, and the chart unpacked a gateway's whole folder in memory. If a gateway's pod and its standby's were lost together, so were the payments that they had accepted.

**Cause.** The journal was added without the chart, as the clock's note [once was](vault-6-chart-loses-the-clock-note.md).

**Fix.** A gateway claims a volume as a replica does, and `data` is linked to it. Its keys stay in memory.

**Test.** `ops/helm/check` counts the nodes that claim a volume, mount it and keep `data` there. It found 6 of 8 before. The chart itself has not been run.

**Cost.** 8 GiB for each gateway, which ties its pod to the volume's zone. A set's claims cannot change, so the upgrade takes one more command for each gateway.
