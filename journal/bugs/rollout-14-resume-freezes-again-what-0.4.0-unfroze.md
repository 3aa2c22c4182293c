# rollout-14: a resume freezes again an account that was unfrozen before the upgrade

**Found by** a model that tested upgrades and credentials.

**How it showed.** An account was frozen and thawed under release 0.4.0. A resume from a backup between the two left it frozen.

**Cause.** The register's opening names only controls that restrict, and once it has taken any control it ignores the numbered ones, the thaw among them.

**Fix.** A resume ends by ordering, as an amendment, each lift in its folder's record whose restriction still holds, unless a later control or any amendment has set the same thing.

**Not chosen.** Importing lifts in the opening mends no network that has already upgraded. Ordering the numbered controls first fails while the leader waits for its first rulebook, and takes nothing else.

**Test.** `an_account_that_was_thawed_before_the_register_opened_pays_after_a_resume`.

**Cost.** None.

**Wrong guess.** The first fix asked the command's own copy of the register whether the account was frozen. That is made of amendments alone, so it never was.
