# maple-2: a late repeat of a run charged the next period, and that period's own run was refused

**Found by** a model that tested the wallet's fixes for 0.6.0. No release had it.

**How it showed.** May's `mandate collect` gave up while the pool was down. Its repeat came in June, and took May's sum from June's period. A biller that had never had money needed no repeat: its one call waited over the period's end.

**Cause.** The fixes of charge-5 and caveat-21 withdraw such a charge. The file then calls the key unused, so the next plan chose the open period anew.

**Fix.** The file keeps a withdrawn order for cancels to find. A charge's plan now reads it, and considers only that period, so it is refused with that period's state. Only the first plan of a call with `--again` may choose anew. A charge that ends as unfunded is kept in the same way.

**Other options.** Giving the old capture again would fail it and void its key, but an account that has never had money cannot void, and would go round until its give-up time.

**What is left.** The ledger knows nothing of a withdrawn charge. Another device that is given May's command in June cannot tell it from a new run, and charges June.

**Test.** `wallets::hold_ends::a_run_that_an_outage_keeps_from_its_period_charges_no_later_one`.

**Cost.** One more read of the file for each new charge.
