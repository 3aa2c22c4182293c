# walnut's report

A model that had written none of the code tested the fixes to the kernel and to policies.

Build eb5e6ec3, with wallets of 0.5.0, as real processes on cores 30-31.

## Finds

All are in the redo of fe2ae320. Each showed twice (a probe, then its script), and passed once with `--control`. The causes are read, not patched. 0.5.0 was not run for them; it has no redo.

| Find | Rank | What happens |
|---|---|---|
| walnut-1 | 1, new | An unfinished redo overwrites a newer policy, and a removed clerk gets its key back |
| walnut-2 | 1, new | A partner's device removes an owner who had only rotated |
| walnut-3 | 1 | A frozen account's veto waits behind a removal, and the heir takes the account |
| walnut-4 | 1 | One device's redo stops another's removal |
| walnut-5 | 3, new | A phone redoes a removal that the owner had undone on her laptop |

## What held (one run each)

- **Hand-made witnesses of version 2** (`w.py`): 33 bad ones were refused, and 5 honest ones from the same builder committed. They tried extra balance, a mint, forged and dropped debts, free sweeps, unpaid or redirected fees, one note twice, a return to version 1, a second upgrade, reset counts, a wrong day, wrong actors, a replayed recovery approval, and nine ways past a freeze.
- **Wallets of 0.5.0 on a new network** (`c.py`), beside new ones in version 1: claims by a till, certificates, a new wallet's sweep and frozen veto, payments and a rotation. After `policy upgrade` they are `locked_out`, and the updated file pays. 0.5.0 refuses a version 9 file as newer. A new wallet's very first claim locks out its 0.5.0 twin, as documented.
- **Redos** (`e1.py`, `e2.py`): a removal with a rotation, two rotations with the stolen phone online first, a redo by a twin, restores by both releases after a redone rotation, and a lone veto while frozen.

## Seen once, not written up

- A key that the lost policy moved to a role with a lower limit keeps its old role with no limit, since `narrowed` matches limits by the role's name. policies.md says that higher limits are taken away.
- The `policy show` that makes a redo prints the policy from before it.

## Leads not tried

- A saved redone veto that ends a later, wanted recovery; a redone rotation (30 days' patience) that holds up a frozen veto.
- A second loss while a redo is unfinished; redos with a signer, thresholds or `serve`.
- By reading, an approval of `policy upgrade` does not cover `unstamped_until`, so the last approver could set 0.
- Hand-made witnesses of version 1, of a till's refunds, and with `owed` forged under provers of 0.5.0; the day's end; mixed provers; load with random faults.
