# moss-7: a till's refund was `forbidden` while one of the account's holds had expired

**Found by** a model that tested the clients and ruled accounts.

**How it showed.** The balance was 0, a sale of 60 waited, and a hold of 100 that the owner had given had expired. The till's refund of 50 gave `forbidden`.

**Cause.** The planner chose the largest note as funds. That was the hold, which a till may not take back. Only claims left such notes out.

**Fix.** An order's notes are chosen from those that the device has the power to consume. If only the others would make up the sum, the order is `forbidden` and keeps its key.

**Test.** `budget::a_tills_refund_passes_over_the_accounts_expired_hold`, which failed before the fix.

**Cost.** None.
