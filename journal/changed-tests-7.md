# Tests that changed after 8614a585

A model that wrote none of the changes read every hunk that alters or deletes a line of a test, of its rig or of a simulation, in the difference between 8614a585 and 0c491531.
It also compared the changed copies of eleven bugs' scripts with their originals. It looked for eased limits, timing, workloads and seeds, and for lost coverage.
It built and ran nothing. It did not review tests that were added within the range, even if they then changed. No test was deleted without a replacement, and no range of seeds changed.

## Eased, or coverage lost

| Test | How it was eased | Now |
|---|---|---|
| `nobody_is_promised_a_nonce_until_the_blocks_show…` (1572b319) | Its feed is frozen for 11 s, where it was 0.8 s, so the want of blocks alone passes it. A timer of 8.5 s in place of 68 blocks would pass too | A later commit adds stalls of 15 s and 30 s to `a_claim_that_has_left…`, which tell them apart |
| The independent `lose_a_gateway_with_accepted_jobs` and `power_loss_with_a_backlog` (1572b319) | They got their accepted jobs from an outage, which now gives next to none. No floor notices that | **Open.** They need a short pool before the outage, and a floor under the count |
| The gateway's `World::new` (1572b319) | It runs 14 s, where it ran 3 s. The design needs about 9 s, at which `only_an_outage_that_held_a_crowd…` failed. The cause was not traced | **Open.** That test should run from both starts |
| caveat-20's script | Its 12 s of sleep came after the restart, so the payment could fall in new gateways' pause, and the shop had 32 s for 20 | The sleep comes at the start |
| porter-9's script | Restarted gateways had 22 s for 10 | It is the original again |

## Looser, because the design changed

| Test | What changed | What it costs |
|---|---|---|
| Five more of `rivals.rs` and `standby.rs` (1572b319) | They demanded `accepted` within 2 s of a gateway's loss, and now wait 11 s | No promise is safe sooner. A gateway that was away so long drops its claims, so they no longer show that such a claim yields |
| `a_claim_that_was_leaving_for_the_log…` | Four cuts of 8 to 11 s were added, and the floor of 6 promises stands | The five short cuts can no longer give one |
| `Network::accept`, `a_job_that_later_ones_may_pass…`, porter-6's script | A claim may hear `is_queued`. In `standby.rs` a dead gateway's claim no longer commits | A claim has no standby, and its wallet must send it again |
| `in_an_outage_every_job_is_queued…`, `a_payment_in_an_outage…`, `overload.rs` | They expect or allow `is_queued` in an outage, where it was `accepted` | The proofs and the commit are still demanded. `refused` overlooks `is_queued` outside an outage too |
| `nobody_hears_accepted_after_20_s…` | A restarted gateway has 9 s once blocks return, where it had 3 s, and is asked again | The pause after a start |
| Four of `gateway_rules.rs`, and `an_accepted_payment_is_made…` | They get `accepted` from a queue at one slot and one dispatcher, and no longer from an outage. The four have the outage after it | Their jobs are mostly unproved when the gateway dies |
| Four tests of the notary, and the set-up in `s3.rs` | The operator or the test founds an empty notary | Replicas no longer refill one unasked. One test now demands the alarm, and that they do not |
| `an_older_network_with_no_shared_store…` | Its set-up restarts the replicas in turn | It still restarts all at once later, but no longer as the notary moves |
| The recovery simulation | An empty notary counts as down for a resume, and the operator adopts it. A damaged order reads as absent under its listed name, where it failed the listing | The same seeds draw other runs. They also unmount the store, and each rule must still be shown to be needed |
| `every_copy_is_imported…` (56c95378) | The late copy's upgrade fails until the name is revoked there too | One more step for the operator. The key must prove nothing meanwhile |
| The independent check's upgrade (6cb4f6bc) | It starts from 0.5.0, and rotates keys only once every server is new | No rotation suits both provers. Holds now run throughout. It can no longer start from 0.4.0 |
| Four cases of the known issues (3be39e05) | They have cores of their own, and the others run twice as many at once | Those four have an easier set-up, and the same limits |

## Stricter

| Tests | Why |
|---|---|
| The plain storm | Each accepted payment must have committed at its end, or have met a stated limit. The storm with businesses does not check that |
| operator-15's expected failure | It must pass. It waits for the charter that retires the thief, where it looked once for any charter |
| `webhooks.rs` | The receiver refuses a post with no `User-Agent` |
| `test_page.py` | Every Rust test that is expected to fail must be on the page |

## As strict

| Tests | What changed |
|---|---|
| Most | A new field, argument or name, or an option of a rig that is off by default |
| `merchants.rs`, `thefts.rs` | Three calls of `receipt verify` say `--offline`, which was the default |
| The kernel's `rules.rs`, the independent client, `vectors.json` | A rotation has the new key's signature, and a proof names its release |
| The simulation's `accepted.rs` and `backlog.rs`, `bench.rs`, `phones.rs`, eight more scripts | They begin once new gateways can promise. Their spans, loads and floors stand |
| Two of `standby.rs` | Zones choose the standby, where a cut did |
| `a_replica_that_lags_for_a_moment…` | It lags for three looks, since the command looks once more |
| The recovery's `notary.rs` | `maintain` became `begin`, `visit` and `prune`, with the same bounds |
| The wallet machine's `policies.rs` | A device that joins says whether it is the maker or a member |
