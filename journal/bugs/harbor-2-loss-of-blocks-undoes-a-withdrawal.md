# harbor-2: a loss of blocks undoes a confirmed withdrawal in the file that made it

**Found by** a model that tested the fixes to a shop's books. No release had those fixes.

**How it showed.** The withdrawal's block was lost, and the link was paid before the shop ran again. The request read `paid`.

**Cause.** On purpose, a loss cleared the withdrawal's date, so that all devices would agree on the new void's. That was a wrong guess: most shops have one server or a pair, and for them an answer changed which 0.5.0 had kept.

**Fix.** A file keeps the first date that it has read, [in a form that a pair shares](maple-5-after-a-lost-withdrawal-two-devices-judge-a-payment-differently.md). A device that had not read the lost block goes by the new void.

**Test.** `a_withdrawal_whose_block_is_lost_stands_on_the_device_that_knew_it`.
