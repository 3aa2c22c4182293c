# trail-21: `/health` is 200 on a till that can no longer claim, and paid requests stay `open`

**Found by** a model that tested the other testers' leads.

**How it showed.** A till that had used its daily count said 200, and paid requests stayed `open`.

**Cause.** As for [field-2](field-2-health-is-200-while-the-hsm-is-down-and-nothing-is-claimed.md).

**Fix.** The same.

**Wrong guesses, and what is left.** It shows with the first note that cannot be claimed, and not before a customer pays.

**Test.** `a_server_whose_signer_fails_is_unhealthy`, which takes the same path.

**Cost.** None.
