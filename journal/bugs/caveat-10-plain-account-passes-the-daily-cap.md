# caveat-10: a plain account sends the daily cap again and again (open)

**Found by** a model that tested the manual's caveats.

**How it shows.** Under `--daily-cap 50000 --plain-transactions 200`, a new wallet paid 50,000 five times in seconds. With a count of 0 the second payment is refused.

**Cause.** A plain account's state is a key, a nonce and a balance. It has no place for a day's sum, so the kernel can bound only each transaction.

**No fix was built.** Each way was weighed:

| Option | Why not |
|---|---|
| A wallet takes its policy as soon as the base tier has a daily cap | It binds no changed or older wallet, so the hole stays. It also locks out the account's devices of 0.4.0, which the operator's count exists to spare |
| The kernel allows a plain transaction the cap divided by the count | It refuses payments that the released manual allows: here, all above 250 |
| The count is 0 by default | It has no default. `tier base` refuses a daily cap or a fee until the operator has chosen one |

So only `--plain-transactions 0` gives a true daily cap, and it stops wallets of 0.4.0.

**Test.** A case among [the known issues](../../docs/known-issues.md).
