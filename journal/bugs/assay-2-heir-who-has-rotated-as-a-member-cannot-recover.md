# assay-2: an heir who had rotated as a member could not recover the account

**Found by** a model that tested the fixes to the kernel and to keys.

**How it showed.** With her guardian's approval, `recover start` said that the file which it had just made belonged to another account. 0.5.0 said that she was vetoed.

**Cause.** The heir is always the phrase's first member key, and her rotation had replaced that.

**Fix.** That key must not inherit: it would become the only governor, and a stolen device may hold it, as in trail-1. So `recover request` refuses it before any guardian is asked, and `start` does if the rotation came in between. Both say to make a phrase with `member new`, which works.

**Weighed.** Her rotated key could be the heir. But the guardian must hear the heir's key from her in person, and `member key` cannot know that one.

**Test.** `a_member_who_has_rotated_is_told_to_inherit_with_a_new_phrase`, in [heirs.rs](../../crates/cli/tests/end_to_end/wallets/heirs.rs). It failed without the fix. The first script takes any refusal for the bug, so it cannot judge this fix.
