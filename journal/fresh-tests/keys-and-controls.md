# A fresh test of the fixes to keys and controls

A model that wrote none of the fixes read them, and tried to break them in ways that their own scripts do not.

Commits tested: 4f47cf5b and 72cfdfea. No regression against 1c8e7297 was found.

| Bugs | What was tried | Result |
|---|---|---|
| operator-5, locks-4 | Under `tally up`, `replace tls-authority` was killed before it wrote the prover's certificate, and `--finish` followed | warden-1 |
| locks-1 | A prover named by `--without` ran on with a pool key of its own, or on 447d41e | warden-2 |
| locks-1, operator-15 | A stolen dispatcher was started on 447d41e before its replacement | warden-3 |
| locks-1 | The TLS authority was finished without a running replica, which was then given its files | Held |
| locks-2, locks-4, operator-7 | A revocation and three first steps were killed, with `renew` and `--finish` between them, and the prover was then revoked by name | Held |
| locks-4 | A prover was renewed and restarted after a cut-off first step, and its old key was revoked | Held |
| locks-3, operator-12 | Two copies of the folder changed keys side by side, and one replaced the ticket key of the other's new dispatcher | Held |
| operator-15, record-14 | With one dispatcher and under load, the prover's, pool's, ticket and TLS keys were replaced twice, and the dispatcher's and a replica's once. All 420 payments committed | Held |
| operator-15 | The only dispatcher was replaced while paused, and woke on its old keys. The provers' repeated calls for a charter leaked no descriptors | Held |
| operator-15 | New provers ran beside one dispatcher of 447d41e, and of 71001ba. The other nodes were upgraded under load, and keys were replaced | Held |
| operator-6, backup-3, ledger-13 | Three freezes side by side and two charters were lost, the resume was killed and repeated, a replica was moved, and two replicas' keys were replaced in a row | Held |
| A gateway's charter counts only in a resume | A drill's gateway with a later charter ran at production's address. Nothing was saved, a freeze worked, and changes of keys worked once it was gone | Held |
| The same | A gateway with a lost charter slept through a resume. A change of keys refused until `resume --unnoticed`, as it advises and as under 1c8e7297 | Held |
| locks-1, record-14 | Keys were replaced, issued and revoked under load with a replica down. All 251 payments committed | Held |
| annal-1 | The three notes of the chain were empty, garbage, dangling links or folders. Only a folder stops the start, and the error names it | Held |

Not tried: ledger-4, ledger-5, ledger-10, operator-1, operator-8, operator-9, operator-13 and operator-14. Nor were a passing read error for annal-1, or a thief who keeps a prover's link while a new dispatcher takes the address.
