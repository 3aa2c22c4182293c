# Fresh test of the operator's tools

Commit tested: 5a1d0032. Every node was a separate process of the release build. S3 was a MinIO server on loopback.
In most rows two wallets paid throughout. After each step, `tally status` had to pass, both wallets had to pay again, a sample of the confirmed payments had to be in their blocks, and the number of frozen accounts had to be right. `tally audit` ran after each step or at the end.

| Fixes or promises | What was tried | Result |
|---|---|---|
| backup-19 | Replicas that were held after a rollback lost their other witnesses, and `loss` was flipped, emptied or cut short. One was saved and restored. | Held |
| backup-19, drill-5 | A resume of 71001ba was cut off, and the nodes were upgraded with its bare `loss`, sound or damaged. | Held |
| backup-19, a resume can be repeated | Some 20 resumes were killed at random points, with replicas killed and, in most, `loss` damaged. | Held |
| backup-19 | A resume was cut off after two restored replicas had joined the new chain, and the survivor's `loss` was damaged. | crane-1 |
| backup-10 | All replicas were rolled back, and a newer backup from S3 was restored on one, with S3 up or down during the resume. | Held |
| A resume keeps every payment; blocks are kept for good | The same, but the newer backup had one rotten old block, or the newer disk had yet to fetch its old blocks. | crane-3 |
| "Saved" is true | `backup save` was given `s3://...` as its `--store`. | crane-2 |
| Lost disks; backup-3, backup-6, backup-9, backup-11, ledger-1, operator-1, operator-2, operator-9, operator-11 | Over 130 steps, most in random order, on 3 to 5 replicas: saves, checks, the loss of one, most or all disks, rollbacks, adding, removing and moving replicas, key changes and freezes. Stores were S3, S3 with Object Lock enabled, a shared folder and each replica's own. In two runs the commands were killed and repeated. | Held |
| reports-1, on S3 | For over 10 s each, a proxy answered 404, 403, 503, a page of apology with 200, or half a body, while old blocks were read and a replica restarted. | Held |
| reports-2, backup-22, on S3 | MinIO was killed or paused while one or all replicas were stopped and started, and during resumes. | Held |
| backup-2, on S3 | The bucket was given up, and a saved backup was restored into an empty one, also with 290,000 notes in segments of many pieces. | Held |
| Moving the store | Each replica's own folder was copied into one bucket, and all disks were then lost. | Held |
| Drills | A drill used production's bucket, while production was stopped. None of its 237 objects changed, and production's restore took its own chain. | Held |
| Rolling upgrade from 71001ba | Wallets of both releases paid through it, on S3 and on folders, also after 71001ba had grown or resumed the network. No payment failed. | Held |
| The same, halfway | With some nodes still on 71001ba, replicas were restored, moved, added and given new keys, and an account was frozen. `replace pool --finish` refused beside an old prover, as documented. | Held |

One `tally audit` of a half-upgraded network, and one behind the proxy, took over 150 s while the machine was overloaded. Both read old blocks from S3. Later audits took under 10 s.
Once, `backup save` refused a replica as lacking old blocks that had been stopped or killed seconds after its rebuild, though `blocks_missing` was 0. That was not repeated.

Not tried: S3 over TLS or from another provider, retention periods under Object Lock, revocations, two copies of the operator's folder, ceilings and permits, wrong dates, power cuts, a drill beside a running production, the chart, and upgrades from before 71001ba.
