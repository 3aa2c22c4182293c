# trail-18: a `webhook-id` comes back with payments that it did not hold, so the receiver drops them

**Found by** a model that tested the other testers' leads.

**How it showed.** After a restart without `--payers`, an answered `webhook-id` came again with 8 more payments.

**Cause.** The id was the round's and the post's index, and posts are cut by size.

**Fix.** The id holds the cursors at both ends of the post.

**Test.** `an_id_never_comes_again_with_other_payments`.

**Cost.** None.
