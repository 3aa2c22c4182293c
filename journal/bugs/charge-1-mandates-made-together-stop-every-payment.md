# charge-1: mandates that were made together stopped every payment

**Found by** a model that tested holds and mandates.

**How it showed.** Of 40 mandates of 60 periods, over 30 gave up.

**Cause.** A mandate was counted as one output, and a plain account's plan was never made smaller when its record did not fit.

**Fix.** It counts as its periods, and any plan of several orders is halved when the kernel refuses its size.

**Test.** `holds::queues::mandates_that_outgrow_the_outputs_or_the_record_take_more_transactions`.

**Cost.** None.
