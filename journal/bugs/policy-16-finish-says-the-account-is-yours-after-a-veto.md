# policy-16: After a veto, `recover finish` says "The account is yours"

**Found by** a model that tested policies and tiers.

**How it showed.** A member of the board was the heir, was vetoed, and heard `committed`.

**Cause.** To be safe to repeat, `finish` took any governing key for an heir who had finished.

**Fix.** The wallet [remembers](../succession.md) the last heir whose finish it has read, and forgets it when that key starts another recovery.

**Weighed.** Asking whether the heir is the only governor turns a repeat into `vetoed` once the heir has added a partner. Refusing an heir whom the policy names would remove a use that works.

**Test.** `a_governing_key_vetoes_in_whichever_role_it_pays_and_the_heir_is_told_so` in [succession.rs](../../crates/wallet/machine/tests/machine/succession.rs).

**Older files.** An heir's file that 0.5.0 made has no such memory. On an account that had rotated by then, it still goes by the policy for the recovery that it had begun.
