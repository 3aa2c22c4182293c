# porter-8: provers keep a lost rulebook after a resume, and every payment stops while `status` passes

**Found by** a model that tested gateways, the pool and the kernel.

**How it showed.** A prover that ran through a resume named a lost rulebook in every proof, and no payment committed.

**Cause.** It followed only rising serials.

**Fix.** The dispatcher names the chain before each rulebook, and a later chain's holds whatever its serial.

**Test.** `the_rulebook_of_a_later_chain_holds_whatever_its_serial`.

**Cost.** One message, which provers of 0.5.0 pass over.
