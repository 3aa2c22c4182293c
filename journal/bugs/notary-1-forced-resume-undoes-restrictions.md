# notary-1: a forced resume left revocations and freezes undone

**How it showed.** A resume was forced from an old copy of the operator's folder while the notary was down. After the notary returned, a revoked key still proved and a frozen account still paid, until someone answered the alarm.

**Cause.** An amendment names the revision that it follows. The resume orders its own, so the lost ones no longer fit, and only the authority could sign them again.

| Option | Why or why not |
|---|---|
| Stop serving until `credential publish` | Safe, but the notary's return would stop every payment, at an hour that nobody chose |
| The leader filters batches by the lost restrictions | A second judge outside the ledger. Gateways and the audit would not know of it |
| **Order the lost amendment again as `Reinstate`, under its first signature** | Chosen. The ledger takes only what restricts, and nothing that a later stamp has set |

Taking the whole amendment was turned down. The ledger cannot tell a settled amendment from one that lost its race and was abandoned, so a stolen leader could have lifted a freeze or registered a key with it. As it is, the worst that it can do is to impose a restriction that the authority or an officer did sign.

**What remains.** The alarm stays until `credential publish`, for the keys, charters and lifted controls. If one lost amendment froze two accounts and a later lost one thawed one of them, both are frozen until then.

**Test.** `restrictions_that_a_resume_without_the_notary_missed_come_back_with_the_notary`. 675d7b9a has no notary, so it cannot run there.
