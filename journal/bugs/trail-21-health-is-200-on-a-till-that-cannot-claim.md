# trail-21: `/health` is 200 on a till that can no longer claim, and paid requests stay `open`

**Found by** a model that tested the other testers' leads.

**How it showed.** A till that had used its daily count said 200, and paid requests stayed `open`.

**Cause.** Health asked only about freezes and permits. And a server reads its account only when a note comes, so it did not learn that its key had left the policy.

**Fix.** Health is judged from the policy: some role with this device's key must have a transaction left today. The read that health already makes has the account's nonce, and the wallet catches up if that is ahead.

**Failed attempt.** The first fix waited for the kernel to refuse a claim, so one customer had paid by then.

**Test.** `a_till_is_unhealthy_once_its_count_is_used_up_or_its_key_is_removed`.

**Cost.** One more read of the account when another device has used it.
