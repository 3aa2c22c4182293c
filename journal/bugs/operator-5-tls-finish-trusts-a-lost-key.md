# operator-5: `--finish` trusts a TLS authority whose key was lost

**Found by** a model that tested the operator's tools.

**How it showed.** `credential replace tls-authority` was cut off by Ctrl-C just after the ledger took its charter. The `--finish` that followed
left every node trusting only that authority. No link opened again, the operator's included, so no command could undo it.

**Cause.** The command ordered the charter first and wrote the authority's key afterwards. `--finish` compared certificates with the serial of the
*previous* replacement, and kept whichever authority the charter listed first.

**Fix** (`crates/ops/cluster/src/tls_authority.rs`). The operator's four new files are written to `new-authority/` before anything is ordered, and a repeat takes
them up. Once the charter holds, one rename commits the change, and whoever opens the folder next moves the files into place. `--finish` refuses while
`new-authority/` exists, and unless the charter's newest authority is the folder's own. That also covers a charter that 71001ba left with a lost key: one more `replace` mends it.

**Tried and wrong guesses.**
- Writing only `ca.key.new` first, as the report suggested, leaves a second window. The folder changes four files, and a kill between `tls.key` and `cert.pem` leaves one that no command can open.
- `--finish` could keep the folder's own authority instead of refusing. But if the cut-off replacement was the answer to a theft, that keeps the stolen key and reports success.

**Test.** `a_replacement_of_the_tls_authority_can_be_killed_at_any_step` kills the command after each change to the operator's folder, and runs `--finish` each time. It fails on 71001ba.

**Cost.** None on a payment's path. The operator's folder has a `new-authority/` while the command runs.
