# rowan-1: a wallet removed a key that had been let in again, with no loss of blocks

**Found by** a model that had written none of the code. The [second fix of caveat-2](caveat-2-lost-blocks-give-a-removed-key-its-power-back.md) caused it, so no release has it.

**How it showed.** A device removed a clerk, and let the clerk in again. It then ordered a policy without the clerk, unasked and with no message. A governing partner can be put out in the same way.

**Cause.** A device removes again every key on its list that the policy names, and it never asks whether blocks were lost. So it must strike a key off whenever that is let in. It missed two cases.

| Case | Why it was missed | Fix |
|---|---|---|
| Both policies are in one block, as when the orders are given at once | Only a later block counted, so that reading an old block again would strike nothing off | The removal's own block counts too. A block is lost whole, so a key that came and went in one is not back after its loss |
| The file was used by 0.6.0 while the key was let in | That release keeps the list, but does not change it | The list records the last policy that it was compared with. If a file that is opened has a later one, the keys that this names are struck off |

**Not chosen.** Acting only if the network has been restored since the removal would miss a loss that nobody announces.

**Cost.** If 0.6.0 reads both a loss and a newer policy, the removal is not made again. That is what 0.6.0 does anyway.

**Tests.** `a_key_that_was_let_in_again_at_once_is_left_alone` and `a_key_that_was_let_in_again_while_release_6_had_the_file_is_left_alone` fail without the fixes. `a_lost_removal_outlasts_a_newer_policy_and_a_restart` shows that a newer policy alone strikes nothing off.
