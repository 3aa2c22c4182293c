# serial-1 to serial-5: the new checks on changes of keys refuse too much, or too little

**Found by** a model that tested the fixes to keys and copies of the operator's folder. The fix of [seal-7](seal-7-finish-passes-over-a-silent-node.md) caused the first, and those of seal-1 and seal-3 the next two.

| Bug | How it showed | Cause | Fix | Test, which fails without it |
|---|---|---|---|---|
| serial-1 | With the one listed prover's machine off, `--finish` was refused although unlisted provers served | Only listed provers counted | It asks the dispatchers whether a prover serves under an unlisted name | `an_old_key_is_ended_if_only_unlisted_provers_are_left_to_serve` |
| serial-2 | The replacement of a lost pool key could not be finished once a prover ran | Any prover that showed a key counted as a holder of the lost one | The folder notes which key it gave up as lost. Then only a prover that serves stands in the way | `a_lost_pool_key_is_replaced_though_a_prover_starts_before_the_finish` |
| serial-4 | A second copy issued a prover without the pool's next key | `issue` compared only the charter's key | It compares the provers' keys too | `a_copy_that_lacks_the_pools_next_key_issues_no_prover` |
| serial-5 | A copy whose TLS authority was lost with its block wrote certificates that nobody trusted | A charter with no list of authorities passed for any folder | Such a charter passes only for a folder that has made none | `a_copy_whose_tls_authority_was_lost_with_its_block_writes_no_certificate` |

That fix of serial-1 has since given way to `--without`, which its test now uses. Nothing shows which keys an unlisted prover has.
The first fix had let `--finish` stop payments beside a silent listed prover that ran under another `--name`. That case was run again on real processes: `--finish` refuses, and payments go on.

**serial-3.** After a resume had ordered a prover's revocation, `revoke prover-N` failed and blamed another copy of the folder. A resume ordered every recorded revocation without learning which the chain had.
The folder now records which keys it was told to revoke and has not seen revoked. The resume asks the kept disks for their revoked keys, and counts those that they lack as its own.
`a_prover_that_a_resume_has_revoked_can_be_revoked_by_name` fails without it.
To count all of them would let a stale copy say "Revoked" while a newer key holds, which `a_resume_does_not_take_another_copys_revocation_for_its_own` guards. Such a resume replays each log once more.

**Cost.** `keys.json` has one more field.
