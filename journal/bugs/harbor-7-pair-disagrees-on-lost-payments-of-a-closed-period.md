# harbor-7: the two servers of a pair disagree on `lost_payments`, if only one had read and closed the period (open)

**Found by** a model that tested the fixes to a shop's books.

**How it showed.** Three payments came while one server was down. The other closed their period, and they were lost. `lost_payments` was 3, and after a take-over 0.

**Cause** (read). A server sends its partner the lost payments that it can name, and not its count of the others.

**No fix has been tried.** The receiver would have to take off those that it names or has counted itself, by their stretch of the chain clock.

**Test.** A case among [the known issues](../../docs/known-issues.md).
