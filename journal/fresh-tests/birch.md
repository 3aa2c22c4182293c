# birch: clients and connectors, on 9177c209

A model that had written none of the code tested the clients and connectors.

## Finds

Each has a write-up and a script with a `--control`, which was run and passed. The causes were read, and not confirmed by a patch.

| | Rank | In 0.5.0 | What happens |
|---|---|---|---|
| birch-6 | 1 | Yes | One allowed transaction of a stolen till locks the owner, `restore` and `join` out of the account. **Take this first** |
| birch-1 | 1 | Yes | A till with about a sale a second starves an owner whose signer takes 2 s behind `serve`. No payment or veto commits, and an heir takes the account |
| birch-7 | 1 | Yes | A stolen till redates a payment, so a paid request reads `open` and devices disagree |
| birch-8 | 1, narrow | Yes | A stolen `pay` key makes an order seem paid whose payee never sees it |
| birch-3 | 1, mild | Yes | With a signer, `recover finish` says `vetoed` for a ready recovery |
| birch-2 | 2 | Yes | A reclaimable payment never commits if its signer takes over 30 s |
| birch-4 | 3 | No version 2 there | A stall across the network's midnight refuses holds as `forbidden` |
| birch-5 | 3 | Not run | After one refusal, claims are `declined` for a minute without asking the signer |

6, 7 and 8 are one family: the reader trusts a ruled record's annex too far. They need the generated `tally.v1` modules. 4 needs root, and 5 the Python package.

## What ran and held

- Three random runs through the Python binding (fz.py and fz2.py), of 60 to 90 s each. Four accounts had owners, tills, clerks and signers, under changing tiers, fees and collectors, with upgrades, holds, mandates and refunds.
  One had rotations. Two had concurrent callers, signers that decline, and killed nodes. Money added up exactly, and the collectors got exactly the `fee` rows. Statements and histories matched on every device and on a fresh restore.
  In the two with faults, each definite answer of a payment, list, hold or mandate matched the statement. The only difference was the documented `expired` against `cancelled` for a biller's periods.
- `notices` under kills and pauses of replicas and gateways, its own restarts from a cursor, and a changing file: 173 of 173, with none extra.
- Proving on the device with the only prover dead: a policy, a rotation, a till's refund, a capture with a fee, and a signer's approval.
- `policy upgrade` of an account of 0.5.0 with two approvers: proposals end, the day's counts stay, and a locked-out till goes on once it is updated.
- Six random sequences of rotations, policies and joins by two governors and a signer, each ending in a recovery.
- Version 2 across midnight, calm and with the prover paused, with certificates that expired then.
- The cancel of a proposal by command, HTTP and Python. A ruled list of 1,024 with the longest keys and memos.
- I read the kernel for ways to make money or pass a policy, and found none. My hand-made witnesses attacked only the readers.

## Leads, not tried

- birch-6 from a recovery's claimant, or from a till in league with a guardian: a locked-out owner cannot veto.
- birch-1 in an app that listens, in a pair, and for the removal of a till.
- An annex's hold `start` and `reclaim_after` are unchecked. A till can also write large false key boxes, all of which `recover request` carries.
- Two changes of the rulebook with no commit between them may give birch-4's false refusal.
- A wallet of 0.5.0 that was locked out by an upgrade kept a keyless payment for which it had exited with 1, and paid it once updated (seen once). Its message advises a restore, and a repeat there would pay again.
- The last approver of an upgrade chooses `unstamped_until`, which no approval covers.
- `notices` may miss a change of its file that keeps both the length and the date.
- A collector with no certificate, under `--sweep-at 1`, may claim its own fees for ever.
- I did not test pairs, webhooks, closings, SoftHSM or a loss of blocks, nor run the shared load script.
