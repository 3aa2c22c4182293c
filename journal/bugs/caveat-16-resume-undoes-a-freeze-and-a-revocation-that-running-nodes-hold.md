# caveat-16: a resume undoes a freeze and a revocation, and the revoked prover proves again

**Found by** a model that tested the manual's limits and warnings.

**How it showed.** While the notary was down, an officer froze an account and another copy of the operator's folder revoked a prover. After a rollback and a resume, the account paid and the prover proved.

**Cause.** A resume asked only the notary and its own folder. Gateways and dispatchers had only the effects of the orders, in memory.

**Fix.** They now keep the signed revocations and controls in a file, and compare them with every replica's register through a call that waits for news. A resume collects what they have shown before anybody is served. If a witness returns later, the leader reinstates its restrictions, and an alarm asks for `publish`.

**Options.** The feed could carry the amendments, but a gateway follows one replica, and only while that serves, whereas the leader and a waiting replica must hear. Writing what is shown to the notary fails just when it is needed.
A replica that is a block behind is shown amendments that are not lost, so only those of earlier chains count. An amendment of a revoked officer is refused, or its thief could have the authority sign it again through a stolen gateway.

**Wrong guesses.** At first they kept every amendment, which grows with the keys of millions of devices. And a thaw that a witness showed just after a forced resume waited for the notary, and made the command fail. What a witness has shown now passes the notary, as a resume's orders do.

**What remains.** An order is lost if the notary, every witness and the resuming folder lack it.

**Test.** `a_freeze_that_only_a_gateway_or_dispatcher_has_kept_holds_after_a_resume`.

**Cost.** One more connection from each gateway and dispatcher to each replica, with a call every 10 s that has 24 bytes for each of those. A resume without the notary waits 2 s for them. Nothing is on a payment's path.
