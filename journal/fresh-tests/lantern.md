# The operator's tools: what lantern tried

A model that had written none of the code tested the operator's tools.

## Finds

| Find | Rank | What happens |
|---|---|---|
| lantern-1 | 1 | After a rollback, a plain resume gives up payments that whole backups in the store hold |
| lantern-2 | 2 | Two moves from two copies of the folder both land, and payments stop until a resume |
| lantern-3 | 3 | `--also-revoke` of a gateway tells no wallet, and `status` keeps failing |
| lantern-4 | 2 | A gateway that starts while cut off keeps its callers, so payments and audits fail beside a well one |
| lantern-5 | 2 | `replicas remove` takes the only replicas that have the old blocks |

Each showed at least twice, and its control passed. Every cause was read, and none was confirmed by a patch.

## What held

Three runs of backups and resumes had `bench-ledger` offer 1,500 to 3,000 transactions a second, with 3 or 5 replicas, a shared folder as the store, and small checkpoints, segments and eras. That is far under the peak, as there were three cores. The load began anew after each recovery. The kept chains held 451,074 transactions.

- 16 resumes ended in a network that served. They followed a total loss, the loss of a majority with a saved survivor, a rollback to snapshots of busy replicas taken together or seconds apart, and a rollback with one replica restored.
- At least three drills from the live store served, and at least three restores of one replica rejoined.
- All three final audits had no violation, and all three `backup check` runs passed.
- In two runs, up to 16 of one wallet's receipts that had to survive were looked up with `tally find` after each step, and none was missing. In the first run that check was broken by my own mistake, and showed nothing. The load's own receipts were not checked.

One run of 17,992 payments at 300 a second replaced the prover's, pool's, ticket's, dispatcher's and all three replicas' keys, renewed every certificate and revoked a gateway. None went unpaid, the longest wait was 2.2 s, and the benchmark's audit was clean.

A permit that was given while permits were off counted once they were on, and outlasted turning them off and on (once).

## Leads left

1. After some resumes under load, blocks came about once a second for the rest of the run, 100 s in one. The cause was not traced, and the cores were short.
2. Backups count blocks, so while blocks stretch they come every eight minutes, where O13 says about one (read).
3. `tally status` gives no age to a replica that has made no backup since its start, so it never names it (read, `backup_risks`).
4. A resume from a survivor that had been down, beside later backups. Removals and key replacements that race as in lantern-2. Three moves in a row as in lantern-5, with default stores.
5. An officer's proposal that expects a future revision is stored at the notary and never decided. A later resume would apply its freeze, even after that officer is revoked (read, `Remembered::undecided`).
6. The audit passes a chain with more notes spent than made. That was seen with the load's timer proofs, and may be by design.

Not tried: upgrades from 0.4.0, S3, real power loss, cut links between replicas, and killing a command under load.
