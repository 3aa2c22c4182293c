# warden-1 to warden-3: `--finish` after a cut-off first step, and stolen nodes that lie

**Found by** a model that tested the fixes of [locks-1 to locks-4](locks-1-finish-and-renew-refuse-or-miss.md), on real processes. Those fixes caused none of these, but missed them.

| Bug | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| warden-1 | `replace tls-authority` was killed before it wrote an unlisted prover's certificate. `--finish` then shut the pool out | `--finish` looked only for the prepared authority, which is moved away before the certificates are written | This first step is recorded until it ends, like the other two | `an_old_key_is_not_ended_after_a_first_step_that_was_cut_off`, seen to fail without it |
| warden-2 | A thief gave a stolen prover a pool key of his own. `replace pool --finish --without` it failed, and advised copying that key | The check of the provers' keys heard named nodes | It no longer does | `a_named_prover_is_not_believed_about_a_pool_key_of_its_own`, seen to fail without it |
| warden-2 | A stolen prover that runs 447d41e fails every `--finish`, though it is named | `check_upgraded` and `check_can_certify` hear named nodes, and an honest dispatcher names the prover as older | A named node's status is not asked. A dispatcher reports the first and the last name among each folder's older provers | `a_named_prover_is_not_believed_about_its_program` and `an_older_prover_is_passed_over_once_it_is_named_and_hides_no_other`, seen to fail without it |
| warden-3 | A stolen dispatcher that runs 447d41e fails its own replacement, other changes of keys and `control freeze` | The same two checks, and only `--finish` could name a node | `tally credential`, `control`, `replicas` and `upgrade` all take `--without` | `a_stolen_dispatcher_is_replaced_whatever_program_it_claims_once_it_is_named`, seen to fail without it |

The flag is now heeded in one place, `Operator::status`, and no check passes it on. A prover chooses its own name, so a thief could keep changing it. `--without prover-N/older` therefore names every older prover by its certificate.

**Ruled out**, by reasoning:
- Passing over the node that `replace` names. An honest dispatcher of 447d41e would be shut out unasked, and could not take up its new files.
- Passing over a node whose certificate is retired. Its status is what gives the serial, and 447d41e gives none. Off loopback TLS refuses such a node anyway.
- Letting `--without prover-0` cover that folder's other provers. It is also given when the listed prover is merely stopped, which would bring [tools-2](tools-2-old-unlisted-provers-fail-accepted-payments.md) back.
- Letting the flag excuse a replica that has never been seen on a later program. Two honest ones of 447d41e would part from the third. Once it is silent, it can be replaced, moved or removed, [as one of a minority](latch-2-removing-named-older-replicas-splits-the-chain.md).

**What remains of warden-3.** The flag at first passed over replicas too. That caused latch-1, latch-2, finale-1 and [finale-2](finale-2-removing-named-replicas-stops-sound-ones.md), and was undone for a replica that answers with 447d41e.
`a_stolen_replica_is_replaced_whatever_program_it_claims_once_it_is_named` is expected to fail.

**Cost.** After a cut-off first step, `replace tls-authority` must be repeated before `--finish`, even if `renew` has written the certificates. An honest node of 447d41e that the operator names may stop until it is restarted with this program.
