# steward-2 to steward-4: a stale copy hands out old keys, or leaves nodes out

**Found by** a model that tested keys and the operator's folder. 71001ba has all three.

| Bug | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| steward-2 | `renew` from a second copy said to copy folders that held replaced keys, and that stopped the chain or the pool | A command checked only the key that it wrote, but the operator copies whole folders | `renew` and `replace` first check the other keys in those folders against the charter. `replace ticket` [notes its key](seal-1-a-copy-that-missed-a-change.md) there | `a_copy_hands_out_no_folder_with_a_key_that_has_been_replaced` fails without it |
| steward-3 | `replace tls-authority --finish` from a second copy shut out added replicas and gateways, and neither copy could certify them | It went by the folder's own list | Both steps, and a `renew` of every node, refuse while the charter has one that the list lacks. `--without` is the way out if the other copy is lost | `a_copy_leaves_no_added_node_without_a_certificate_unasked` fails without it |
| steward-4 | `replace prover-0 --finish` revoked the only working key while the prover was silent | The first fix of [seal-7](seal-7-finish-passes-over-a-silent-node.md) missed this `--finish` | All three share one check | `an_old_key_is_ended_without_a_silent_node_only_if_the_operator_names_it` |

**What remains of steward-3.** The charter lists no provers, so a copy cannot see one that another issued. A note for each was not built: a charter holds 48 KiB, and a pool can have thousands. `nor_an_added_prover` is expected to fail.

**Cost.** `replace ticket` needs the ledger, and orders a charter. `renew` asks the nodes up to twice more, which takes a second each time if one hangs.
