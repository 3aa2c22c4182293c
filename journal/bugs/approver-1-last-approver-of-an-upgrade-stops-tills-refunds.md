# approver-1: the last approver of an upgrade can stop tills' refunds (open)

**Found by** the search of [birch-8](birch-8-stolen-clerk-makes-an-order-seem-paid-that-its-payee-never-sees.md) through all that one key can choose. It was then shown on real processes, with a hand-made witness.

**How it showed.** Two keys approved a shop's move to version 2, and the last gave 2^60 as `unstamped_until`. The till's refund of a later sale was `forbidden`, as claimed before the account had version 2. With the true height it committed.

**Cause.** The approval does not cover that number, and the kernel takes any. An account moves only once, so it stays. By reading, 0 lets tills refund earlier sales as in version 1.

**Fix.** None was built. An approval cannot name the number, since refunds go on while a proposal waits, and a prover's reference may be behind the wallet's newest block. A loose upper bound was not tried, for lack of time. A key that may pay can still refund.

**Test.** The known issue's case, which needs 0.5.0 to make an account of version 1.
