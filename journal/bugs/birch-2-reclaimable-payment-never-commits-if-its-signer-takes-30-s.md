# birch-2: a payment that can be taken back never committed if its signer took over 30 s

**Found by** a model that tested signers and policies. 0.5.0 has it too.

**How it showed.** A person who took 35 s to agree was asked five times, and nothing committed.

**Cause.** Such a payment's attempts live 5 s and then 30 s, so that its reclaim moment stays near. Those count from before the signer is asked. Only holds were exempt.

**Fix.** A wallet with an outside signer shortens no attempt.

**Other options.** Adding the signer's last wait to the next attempt would ask a person twice, and fail one who takes over half of the give-up time.

**Test.** `signers::a_payment_that_can_be_taken_back_waits_for_its_signer`.

**Cost.** With a signer, the payer can take a payment back later by up to the give-up time, where it was 5 s.
