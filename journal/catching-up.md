# Catching up over a slow link

## The problem

We wrote workloads unlike the shipped ones, to see what we had tuned to without knowing. One has only
200 phones, round trips of `[100, 800]` ms, 10% second devices and 5% dropped connections. Its audit
failed with `unresolved_payments` in 3 of 4 valid runs (1, 0, 3 and 1 payments of about 17,500). No
answer was wrong, but some came 5.5 to 7 s after the phone was back online, and the limit is 5 s.

A wallet that is behind walks back through its records, and each record names the block of the one
before. That was one round trip for each transaction. The late phones had missed about ten of their
other device's payments, which at 700 ms each would explain the 7 s. Tests on loopback could not show it.
The same sum for a merchant with a transaction every 500 ms says that a restore over a 50 ms link would take
2.4 hours for each day of history.

## Options

| Option | Round trips | Cost |
|---|---|---|
| The previous height in the clear, in the statement | One for each page | 8 bytes on every transaction, for good |
| The previous height in each block's index | One for each page | A replica that fetches an old block cannot work it out, and would have to take a peer's word |
| An index from account to heights | One for each page | A second mailbox-sized index, written for every transaction and read by few |
| The replica searches the blocks just before | One for each page of a busy account. No gain for a quiet one | Up to 120 wasted look-ups a call |

We built only the last. It changes no stored byte and no wallet code, and it helps the accounts that
have many transactions. The wallet still checks that the nonces are unbroken.

## Result

The same workload then failed in 2 of 7 runs, both on one seed, with 2 payments each. A trace shows a
phone with a 1.5 s round trip whose second device kept paying: account, records, account, records is
6 s. Fewer trips would need the records to ride in the account's answer, which we have not built.

A quiet account with 1,000 transactions over a year still takes 1,000 round trips to restore.

The second "account, records" was later found to be needless in most cases ([late-verdicts.md](late-verdicts.md)).
