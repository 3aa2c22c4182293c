# maple-5: after a lost withdrawal, a pair's two servers judge a payment differently (open)

**Found by** a model that tested the fixes to a shop's books. No fix has been built, and [the known issues](../../docs/known-issues.md) lead to its test.

**How it shows.** One server of a pair confirms a withdrawal while the other is stopped, and that block is lost. The link is paid before either is back. The first calls the payment late, and after a take-over the second calls the request `paid`.

**Cause** (read). Since the fix of harbor-2, a file keeps the clock of a lost withdrawal. Other files see only the void that is made again, which follows the payment. The pair shares `withdrawn_requests`, and not the clock of a void.

**Why harbor-2's fix stays.** Without it the same loss turns `withdrawn` into `paid` in every shop, also one with a single server, and with no take-over.

**Fix to try.** Put a lost withdrawal in `withdrawn_requests`, so that the pair shares it. That table holds a date and a void's row a chain clock, so the date must be saved with the void. The partner must also take it for a request that it has judged paid meanwhile, which `Book::withdraw` refuses.
