# Tests changed with the end of upgrades from before 0.6.0, and with tansy-2

No limit, timing or seed was changed.

| Test | What changed | Why |
|---|---|---|
| `while_a_replica_may_be_older_orders_take_the_form_that_it_reads` | It now requires each order's refusal, and is named for that. Its checks of `upgrade` are the same. It no longer checks that a charter from before the register is imported | Those forms are no longer made |
| Three more in `key_changes::upgrades`, and `an_account_that_was_thawed_before_the_register_opened_pays_after_a_resume` | Their set-up orders the old directives and writes the folder's files itself. The checks are the same | The commands no longer make that data, which must still open |
| `an_older_prover_holds_up_the_upgrade_and_is_turned_away_after_it`, and three in `key_changes::least_release` | The older node says 6 in place of 0 or 5. One also requires that 5 is refused at once | Earlier ones no longer get in |
| `an_older_replicas_guess_from_its_date_is_not_used` | Deleted | Only a replica of 0.4.0 sent such a guess |
| The prover's test of rulebooks | One row names its chain | Only a dispatcher of 0.5.0 named none |
| The case of caveat-26 | It stops every node for the upgrade from 0.4.0. It was not run, since it needs that release | The manual now says so |
| The simulation's shop | Its till has a daily amount that nothing reaches | Its refunds are whole and under a fee, so they stay as they were |
| The script that found tansy-2 ([the change](bugs/tansy-2-script.patch)) | If the whole refund is refused, the thief refunds the most that he can, and stops when he has nothing. Its verdict is the same | It stopped with no verdict at the refusal |

## A second reader

A model that made none of these changes read them, and ran the script of tansy-2 as changed. Its verdict is as strict: on 0.6.0 it leaves the shop 0 of its 10,000, and on this release all of it.

- **One check is lost.** No test now requires that `upgrade` imports a charter from before the register, with its added and former gateways. That code remains. The data of release 3 shows only that a retired replica stays retired.
- The simulation's till never meets the new refusal. The kernel's tests and one on processes do.
- Not listed above, and as strict: the tests that set a field which is gone (`directives`, `follows_keys`, `is_by_date`), and the QEMU test, which CI still runs once.
