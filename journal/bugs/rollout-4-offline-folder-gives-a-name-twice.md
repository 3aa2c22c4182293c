# rollout-4: an offline folder gives a name twice

**Found by** a model that tested upgrades and credentials.

**How it showed.** With the ledger down, a copy of the folder issued a second `prover-1`.

**Cause.** A folder took the network for unstarted until it had cached the register, even if it had begun the chain itself.

**Fix.** It must also still hold the leave to begin the chain. A copy from before the first start cannot know better, so its import leaves out a key whose name has been given since, and `publish` says so.

**Test.** `a_folder_that_has_begun_the_chain_gives_no_name_while_the_ledger_is_down` and `a_key_from_before_the_first_start_takes_no_name_that_has_been_given_since`.

**Cost.** None.
