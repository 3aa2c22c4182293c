# rowan-3: 0.6.0 went on with a removal that was being made again, and gave a removed key its power back

**Found by** a model that had written none of the code, as it replayed [walnut-1](walnut-1-stale-redo-gives-a-removed-key-its-power-back.md). The [second fix of caveat-2](caveat-2-lost-blocks-give-a-removed-key-its-power-back.md) caused it, so no release has it.

**How it showed.** A phone had removed ann, and that block was lost. It ordered the removal again while the account was frozen. After the thaw the owner removed ann and bo on her laptop. The phone's file was then opened by 0.6.0, and bo was back in the policy.

**Cause.** The order was saved as an ordinary `policy set`, good for 30 days. Only the new program checks that the policy is still the one that it was made from.

**Fix.** It is saved as withdrawn, so no later run of either program builds it. The new one finds the key still in the policy, and orders the removal anew.

**Test.** `an_unfinished_removal_is_made_anew_by_a_later_run_and_never_by_release_6`.
