# Fresh tests of the fixes

What was tried against each fix on real processes, and what held. Each find has its file in [bugs](../bugs).

- [One history, and backups](history-and-backups.md)
- [Paid once, and a shop's books](wallets-and-shops.md)
- [Accepted](accepted.md)
- [Keys and controls](keys-and-controls.md)
- [The last fixes to wallets, gateways and the pool](last-fixes.md)
- [The rest of keys and controls, and marked notes](controls-and-marked-notes.md)
- On 5a1d0032: [the core](core.md), [the clients and connectors](clients.md) and [the operator's tools](operators-tools.md)
- The fixes after it: [promises and the chain clock](promises-and-clock.md), [statements and payrolls](statements-and-payrolls.md), [resumes and segments](resumes-and-segments.md) and [stolen nodes](stolen-nodes.md)
- The fixes of their finds: [named replicas and statements](named-replicas-and-statements.md), [returning dispatchers](returning-dispatchers.md), [replicas that answer with 447d41e](replicas-that-answer.md) and [promises while a backlog moves](moving-backlogs.md)
- [The notary, drills, the register and the clock](notary-and-register.md)
- On 8614a585: [the core](quarry.md), [the clients](teller.md) and [the operator's tools](lantern.md)
- The fixes after it: [money, keys and the upgrade](assay.md), [shops](market.md), and [the notary and "accepted"](sentry.md)
- Before the next fixes: [the core](beacon.md), [wallets and shops](keeper.md), and [the operator's tools](ember.md)
- Those fixes: [shops](harbor.md), [the kernel and policies](walnut.md), [resumes](cobalt.md), [wallets](maple.md), and [gateways and the pool](juniper.md)

Earlier tests of fixes recorded only their finds. These tables were begun when an audit could not tell, for 120 of 146 bugs, whether anybody had tried to break the fix.

## The bugs' own scripts

That audit, by a model that wrote none of the fixes, ran the script of every bug of 71001ba on 1c8e7297, in each of its modes. Of 189 modes, 185 found the product right on their last run.

- client-7, in both modes, and gateway-4 showed what the README's known issues say.
- history-2 gave no verdict with its 500,000 jobs on 4 cores, where it asks for 6. With 150,000 it was right.
- Seven scripts had to be adapted to the changed product: backup-5, client-6, gateway-2, gateway-7, history-1, reports-1 and reports-7.
- The first pass overloaded its cores, and about 20 modes were run again. A mode of gateway-6, and operator-11, had found the product wrong under that overload.

On 3ed6054d all modes but two were run again. history-2 ran at its full size, and lost none of 454,106 accepted payments. client-7 and gateway-4 were as before.
**gateway-12 was wrong in one run of two**: provers judged 7,420 and 6,328 bad witnesses, where the limit allows about 4,850 and the script half as many again. One run of 1c8e7297 gave 4,800.
Other tests ran beside them. The shared allowance of record-8's fix came in between, but was not the cause. It is [traced and fixed](../bugs/gateway-12-burst-passes-the-limit-on-bad-witnesses.md#the-first-fix-was-not-whole).

On 8fb35a29 another model ran all 188 modes once, 13 of them adapted. 185 were right, gateway-12 among them, and history-2 lost none of 499,345 accepted payments. client-7, in both modes, and gateway-4 were as before.
After the pool's last change, [its tester](returning-dispatchers.md) ran history-2, gateway-7, gateway-11 and gateway-13 again.

No tester took up the fixes of record-1 and record-9 by themselves.

## Payroll files

At 1c8e7297, `payout --check` read 60 variants of a payroll of three rows, as spreadsheets and people save them. None was misread: 28 gave the clean file's result, and 32 were refused with the row or the cause.
