# assay: the kernel, keys and policies, and the upgrade from 0.5.0

A model that had written none of the code tested the fixes to the kernel and to keys, and the upgrade.

I tested commit fa8aa0c0 beside release 0.5.0, on real processes. Scripts 1, 3 and 4 need `TALLY_0_5`, or else `TALLY_OLD`, to name release 0.5.0.

## Finds

1. An old wallet's veto waits behind a payment that new provers refuse. It has rank 2, and comes from the fix of policy-2.
2. An heir who has rotated as a member cannot recover. It has rank 3, and 0.5.0 fails in another way.
3. The upgrade's first step stops old wallets' claims, if the base `--sweep-at` was lowered. It has rank 2, and comes from the fix of porter-1.
4. Updated files still have policy-3 and policy-16. These have rank 1. The journal admits them, and the known issues do not.

## What held

**porter-1.** I prepared five forged states on 0.5.0, and then upgraded. They had an unsigned certificate, another account's, a self-signed one, nearly 2^64 owed, and 300 roles. None paid the forger's friend, dodged the fee or passed the daily cap. One that owed under 1,000 paid that to the operator's collector, which is the documented remainder. No transaction of the one with 300 roles committed, perhaps through my builder, and the prover lived on. After the upgrade, provers refused a rotation to a hash, one countersigned by the old key, and an unopened account with rules.

**Other hand-made witnesses.** These were refused: a till's payment, stray change, sums that wrap, a clerk's policy, the former plain key, a false heir, a raised balance, a mint, approving oneself, another amount than was approved, and an approved payment made a hold (trail-15). A true approval paid once, and its replay never committed.

**caveat-9.** Revoking the officer put its shop in the base tier, as `limits` showed. I made no witness by hand for it.

**policy-1.** A till with the owner's phrase could neither pay nor rotate, also after the owner rotated and it joined again.

**policy-3 and policy-16.** Files of the new program gave the right answers, also after a fresh join.

**trail-1.** A file of 0.5.0 with a stuck rotation and a policy behind it was opened in the new program. The stolen key got no role, in two runs. A policy that named an heir's replaced key was refused.

**policy-10.** Four random series of 12 steps mixed both releases' joins, restores, rotations and policies by two governors. I read the results of three. Balances were right and a recovery started after each. The only failures were the restores of the first lead below.

**The upgrade.** Nine nodes restarted one at a time, while a plain, a ruled and a device-proving wallet of 0.5.0 made 208 payments. None failed or took over 5 s, and the payee got exactly 208. Old wallets started a recovery, restored and vetoed at three stages. An early `--finish` was refused. Six files then opened in the new program with the balances of fresh restores, and repeated keys paid nothing. The status and the audit passed.

The earlier scripts of policy-9, policy-10, policy-12, trail-1, trail-14, trail-16 and trail-24 each ran once, and none showed its bug.

## Not tried

I did not try policy-18. For policy-9, policy-12, trail-14, trail-16 and trail-24 I ran only the earlier scripts. I did not kill or cut off nodes during the upgrade, go back to 0.5.0, or start an old prover after `--finish`.

## Leads

- After a partner's rotation, the maker's wallet says "restore this wallet from the recovery phrase", and `restore` fails with the same words. Only `join` works. 0.5.0 does the same.
- After a recovery, the heir can set a policy that names the lost phone's key. I saw it once. The manual calls an heir's finish a rotation, and says that replaced keys are refused.
- A shop that owed 7,000 under an officer's certificate did not sweep them after the upgrade. That is documented, but I saw nothing that tells the operator which accounts owe such fees.
- By reading, only gateways and dispatchers check a prover's release, and the ledger does not.
