# pocket-13: a listening phone missed a resume, and the next payment

**Found by** a model that tested phone wallets and their links.

**How it showed.** A phone slept through a resume. It went on showing 500 that was lost, and did not hear of 70 that came later.

**Cause.** The client moved the subscription to another gateway without telling the wallet. That gateway held it, with a position from the lost chain, and only an answer shows a restore.

**Fix.** A subscription names the `restored_ms` that its wallet has seen. A gateway that knows of a later restore answers at once. One that learns of it later already sent its listeners away.

**Other options.** Shortening the wait whenever the client moves the call would miss a first copy that waits for a connection through the resume.

**Test.** `listening::a_listener_that_has_missed_a_restore_is_answered_at_once` in the gateway's rules.

**Cost.** Two to seven bytes in each subscription. Both the wallet and the gateway need the update.
