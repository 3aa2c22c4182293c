# seal-6: the operator's wrong date locks wallets out, or expires certificates

**Found by** a model that tested the fixes to keys and controls. The fix of reports-10 caused the first form, and 71001ba has the second.

**How it showed.** After one charter from a machine dated 1970, wallets refused every gateway's certificate as not yet valid. With a date over 397 days behind, `renew` wrote certificates that had expired.

**Cause.** Both took the operator's date unchecked.

**Fix** (`date.rs`). A charter's date is the median of the operator's, the tip's and the last charter's, so no one of them decides it. A wallet reads a date before 1975 as 1975, as servers do. The folder notes by how many days its date is behind the tip's, and certificates last that much longer.

**Tried and wrong guesses.** Refusing a date that differs from the tip's was ruled out: replicas with a wrong date would then block the replacement of a stolen key.

**Tests.** `a_charter_does_not_take_the_operators_wrong_date` and `a_certificate_lasts_its_time_though_the_operators_date_is_behind` fail without it. `a_charter_dated_1970_locks_no_wallet_out` fails without the wallet's floor.

**Cost.** One more read of the tip for each charter. With no replica in reach, a renewal has only the lag that was last noted.
