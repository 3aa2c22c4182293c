# policy-7: `spendable` ignored the tier, and kept to a cap that had been lifted

**Found by** a model that tested policies and tiers.

**How it showed.** A new wallet showed 5,900 under a daily cap of 300, and later 300 with no cap.

**Cause.** The wallet asked for the rulebook only after a refusal, or in `limits`.

**Fix.** A gateway adds the rulebook's serial to each answer about an account. The wallet fetches a later one, once for each serial.

**Other options.** Reading the rulebook at each sync would send every phone the whole genesis each time.

**Test.** `budget::a_sync_brings_the_rulebook_in_force_and_asks_for_each_once`.

**Cost.** Two bytes in each such answer, and one `GetGenesis` for each wallet after each change. A gateway of 0.5.0 names no serial.
