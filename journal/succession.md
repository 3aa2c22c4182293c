# What a wallet remembers of its account's keys

Three bugs had one cause: the wallet judged by the present policy, where the answer lay in the past.

| Bug | The question |
|---|---|
| [trail-1](bugs/trail-1-policy-set-behind-a-rotation-gives-the-stolen-key-the-account-back.md) | Has a rotation replaced this key? |
| [policy-3](bugs/policy-3-ended-proposal-pays-when-the-policy-returns.md) | Was the policy set after this proposal was made? |
| [policy-16](bugs/policy-16-finish-says-the-account-is-yours-after-a-veto.md) | Did this heir take the account? |

| Option | Why not, or why |
|---|---|
| Work it out from the device's own keys | They do not show a partner's first key, or which of a partner's keys is its last |
| Ask the wallet's history | A closing deletes it, and a rotation's row names no key |
| Read the ledger backwards at each such command | A shop that claims three times a second makes a million transactions in a proposal's four days |
| Add fields to `Progress` | It is written with every payment, and needs a new version of the file |
| **A `Succession`, folded from each transaction that the wallet reads** | Chosen. It is a new setting, written only when it changes, and every device works out the same one |

A loss of blocks empties it, and the wallet builds it again as it reads the kept chain. So it says nothing of a rotation that was lost.

A file of 0.5.0 has none. It starts with what its own keys show: if the account has rotated and names one of them, the others are replaced. Until it joins or restores again, it does not know the keys that partners replaced before the update.
We first meant to date such a file's policy at its last block, to be safe. That would have told approvers that every open proposal was ended, and a second proposal for one bill is how policy-3 paid twice.
