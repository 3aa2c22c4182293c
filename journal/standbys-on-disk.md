# A standby writes its copies to its disk

## The problem

An accepted payment was on one disk and in one other gateway's memory. After a power cut that its gateway did not survive, nothing knew of it.
It expired, or another device's claim took its nonce ([beacon-2](bugs/beacon-2-claim-takes-an-accepted-payments-nonce-when-gateways-restart-a-few-seconds-apart.md)). A wait of 30 s for the absent gateway only moved the failure.

## The options

| Option | Why not |
|---|---|
| Claims wait for every absent gateway, with no timer | In a network of two, one gateway that is down and one restart would stop every claim for an hour. Payers could take revocable notes back meanwhile |
| Every gateway writes every hold | Each disk is then on the way to every promise, and the payment still does not commit. It would cover a standby that is away too |
| The standby writes only the nonce | The same write and the same confirmation as the whole copy, for less |
| The standby writes the copy | Chosen |

## How it works

Copies go into the same segments as the gateway's own jobs, and a restart takes both up alike. So recovery has no new code, and the format is that of 0.5.0.
A bulletin says how far the copies are written, apart from how far they have come. Only `accepted` waits for the disk. Flow control and a stopping gateway's hand-over do not, since a standby with no block or a full disk must still take last copies.

A standby that cannot write is the last choice for new copies. Those that it has stay there, or every slow disk would set off a flood of copies to other disks.

A new copy leaves only once its own gateway has written the job. Otherwise a standby could bring back a job that its gateway had restarted without, and whose hold the others had therefore dropped.

## What it does not change

Nobody promises while an absent gateway's journal is unknown. That journal can hold a job which was written and never copied, and which would beat a later promise.

## A fault that reading the recovery found

If a recovered job was in the table already, as when a peer had handed it back, its old segment was deleted before the new one was written. A full disk or a crash then left it on no disk here. The old segment now stays until then.

## Cost

| | Before | Now |
|---|---|---|
| Synced writes for each accepted payment, shared with those around it | One | Two, one after the other |
| Room in the journals | Each job once | Twice |
| A standby restarts | Its copies are sent again | It also takes them up. The pool's queue has one proof made for both |

A payment that is proved at once meets none of this, and a receipt comes no later.
