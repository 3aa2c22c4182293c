# warden-1 to warden-3: `--finish` after a cut-off first step, and stolen nodes that lie

**Found by** a model that tested the fixes of [locks-1 to locks-4](locks-1-finish-and-renew-refuse-or-miss.md), on real processes. Those fixes caused none of these, but missed them.

| Bug | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| warden-1 | `replace tls-authority` was killed before it wrote an unlisted prover's certificate. `--finish` then shut the pool out | `--finish` looked only for the prepared authority, which is moved away before the certificates are written | This first step is recorded until it ends, like the other two | `an_old_key_is_not_ended_after_a_first_step_that_was_cut_off`, seen to fail without it |
| warden-2 | A thief gave a stolen prover a pool key of his own. `replace pool --finish --without` it failed, and advised copying that key | The check of the provers' keys heard named nodes | It no longer does | `a_named_prover_is_not_believed_about_a_pool_key_of_its_own`, seen to fail without it |
| warden-2 | A stolen prover that runs 447d41e fails every `--finish`, though it is named | `check_upgraded` and `check_can_certify` hear named nodes, and an honest dispatcher names the prover as older | Open | `a_named_prover_is_not_believed_about_its_program`, expected to fail |
| warden-3 | A stolen dispatcher that runs 447d41e fails its own replacement, other changes of keys and `control freeze` | The same two checks, which know nothing of retired certificates either | Open | `a_stolen_dispatcher_is_replaced_whatever_program_it_claims`, expected to fail |

**Not tried.** No fix of the open parts was attempted, for lack of time. Skipping the named node would not be enough: a freeze has no `--without`, and a dispatcher reports only one older prover, behind which an honest one could hide.

**Cost.** After a cut-off first step, `replace tls-authority` must be repeated before `--finish`, even if `renew` has written the certificates.
