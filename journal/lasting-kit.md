# A kit that lasts

## The problem

The kit was a file that held the view key, locked to the policy's keys. A rotation made it useless, and only a warning said so (kit-1). An owner who then lost phone and phrase lost the money, guardians or not.
Looking for more of the kind, we found two. A kit from before a change of guardian had no slot for the new one. And if one of two governors rotated and then lost everything, the other could never read the account again.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Seal each new view key to the kit's public key, as we had first sketched | Every member can open the kit's secret, so a dismissed member would follow each rotation. Every restored device would also have to learn that key, and it does nothing for a new guardian |
| A lasting key that the guardian derives, for this account | The rotating device needs its public half. A policy has only the guardian's signing key, and any secret that is a known multiple of that gives the signing key away |
| Slots for the policy's keys in the rotation's record, in clear | A guardian could read the account alone |
| Refuse to rotate until a new kit is saved | The wallet cannot know that it was |
| **The old kit's whole contents go in the record of each new policy and rotation, wrapped under a secret that never changes** | Chosen. That secret is now the kit |

The transaction that changes the keys is the one that publishes them, so no crash or loss of blocks can part the two.

## A forged box

A stolen till knows the kit's secret and writes its own annex, so it can plant a box. We first meant to take the oldest box that reads the newest record. But the till could plant one for a key that joins the policy only later.
The kernel already says who wrote a box: only a governing key or an heir can set a policy, and the checked record shows whether one was set. An heir cannot see that before a guardian has answered, so a request carries the slots of every box.

## Costs

- A new policy or a rotation grows by about 110 bytes for each key, and 170 for each generation of keys. Payments do not change.
- `join` reads the account back to its last box, and `recover request` reads all of it. Both are followed by a restore, which reads all of it anyway.
- A former reader of the account who is also a guardian can now read past a rotation.
- A stolen till can make requests long, by as many boxes as its daily count allows.
