# A fresh test of the notary, drills, the register and the clock

Commit tested: 27e21e2c, in a release build. The tester was a model that wrote none of it, and drew the scenarios from the manual.
Each ran on real processes, with three replicas unless it says five. Every node ran from its own copy of its folder, on its own loopback address.
A rollback put back every node's whole folder, from a copy that was taken while all were paused. "MinIO" is conda-forge's build, with the notary in a bucket of its own. Otherwise the notary was a folder.
"The first copy" is the operator's folder as it was before the network's first start.

## Rollbacks and the notary

| What was tried | Result |
|---|---|
| Ann paid all her 700, every node was rolled back, and a copy of her wallet paid the 700 again. On MinIO too | Nobody was served |
| The rolled-back replicas were restarted in turn, and one was emptied. The first copy ran `status --wait`. On MinIO too | Nobody was served |
| The later disks were put back. On MinIO too | They served with no resume, and `receipt verify --live` passed |
| Only one later disk was put back. On MinIO too | It took a resume, which kept the payment. The manual did not say that one is too few |
| The lost disks were put back after a resume, on MinIO | Nobody was served |
| `tally up` was stopped straight after a payment, and its replicas' folders were rolled back | Nobody was served |
| MinIO was paused. A payment, a freeze, an unfreeze and an issue followed | The first two were taken, and the others refused after 30 s |
| A rolling restart, while MinIO was paused | Payments went on. A first try killed the second replica before the first was ready, and all then rightly waited for the notary |
| A full restart, while MinIO was paused, was dead, had lost the bucket, or had an empty one | Nobody was served, and the alarm named the notary. When the paused one woke, they served |
| Every disk was replaced by an unused folder, and the first copy tried to begin the network, with MinIO up and then dead | No second chain began |
| The notary was put back to before a resume, and all replicas restarted. Disks of the first chain, and then early ones of the second, were put back | The sound disks served and mended the notary, and neither rollback was served |
| The notary was rolled back under a running network. 13 s later all replicas were, and the first copy resumed | **A freeze was lost**: [notary-2](../bugs/notary-2-tips-return-before-orders.md) |

## Resumes, copies and officers

| What was tried | Result |
|---|---|
| Two copies gave 22 orders each at once: issues, revocations, freezes, unfreezes and ceilings. Two in five were to be killed within a second, and a replica was killed every 5 s. A rollback and a resume from the first copy followed | No name was given twice. Both copies listed the same register, before the resume and after it |
| Two copies resumed at once, three times | Once one won. Twice both failed and nobody was served. The loser's error blamed the notary, and now says to run it again |
| While the notary was down, an old copy forced a resume, and a revoked officer then froze an account. The notary came back | The lost revocations and the freeze were in force again 12 s later, and `credential publish` ended the alarm. That officer's freeze stayed |
| The issuer's, a replica's and a prover's keys were replaced in the lost blocks | The first copy's resume was refused. The right copy's went on once the replica had its new keys, and the old issuer and prover stayed shut out |
| A resume was killed twice, along with any number of replicas, and then repeated. A frozen wallet and a revoked officer tried without pause. With five replicas too | Neither ever got through. **In 4 of 12 rounds the resume failed**: [notary-3](../bugs/notary-3-revoked-officer-stops-a-resume.md) |
| An officer tried 14 commands that are the operator's | All were refused. `backup resume` advised starting replicas with empty disks, and now says that it needs the operator's folder |
| A freeze and an officer's revocation were not yet witnessed when all replicas were killed. They restarted beside the notary, and were then rolled back | The resume kept both. Permits were lost, as the manual says |

## Drills, from MinIO

| What was tried | Result |
|---|---|
| A drill was killed after 0.1, 0.4, 1 and 2 s, and another was pointed at a used folder and at the real one | No process was left, and both folders were refused |
| The drill's files were compared with every real secret and the store's key, and the buckets before and after it ran | Nothing was shared, and nothing was written |
| A drill's receipt was verified offline, verified live and claimed in the real network, and a real wallet was given the drill's `client.json` | All were refused |
| A real wallet was run with `TALLY_NETWORK` naming the drill | It stayed on the real network, which the manual now says |
| The drill's `data/` folders were put under the real replicas | **They served**: [notary-4](../bugs/notary-4-drills-data-is-served.md) |

## Dates

libfaketime gave each replica its date, and deleting `chain-clock` stood for a reboot. Before each outage of 6 s, a payment with a give-up time of 6 s was sent. A note could be reclaimed after an hour, and its payer tried after each outage.

| The replicas' dates | Result |
|---|---|
| All 2 days ahead; 3 hours behind; 30 days behind; in 1970 | No payment committed late, nothing was reclaimed, and the audit was clean |
| 300 days ahead, 2 hours ahead and 2 hours behind, with no reboot | The same |
| All 3 years ahead | Nobody was served until the dates were right, since the certificates had expired |
| All 2 days ahead, with MinIO | The same, since S3 refuses a request whose date is so wrong. The manual had said "whatever the machines' dates say" |

With the three fixes, the stale notary kept its freeze, and all 24 rounds of killed resumes passed, half of them with five replicas. The tester wrote those fixes, and nobody else has tried them.

Not tried: Amazon's S3, a real reboot or loss of power, a rollback during an upgrade from 0.4.0, and any of this under load.

## Code for older programs

A search of the source for the releases before 0.4.0 found three things that were kept only for their programs: a field in the gateways' bulletins, a refusal of 0.2.0 that clients reworded, and the reason given for one bound in the client. The first two are deleted, and the bound is still needed behind a balancer.
The other mentions are of stored data, which must still open, and of old wallets' requests.
