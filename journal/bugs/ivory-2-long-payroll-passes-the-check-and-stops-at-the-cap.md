# ivory-2: a long payroll still passes the check of funds, and stops after its first rows

**Found by** a model that tested the fixes to the wallet's file and to payrolls. Its report comes first.

**Rank 3**, what ec9def54 leaves of policy-14. On 0774a283. **9177c209 and 0.5.0 have it too.**

**Promise.** M19 (funds are checked before money moves), M20 (after exit 3 the same payout pays what is left).

**Steps.** Balance cap 1,000. A shop has 500 and a note of 10,000. `payout` of 2,000 rows of 5 pays 500 and exits 3. A repeat pays nothing more, and exits 3.

**Control.** The same sum in 100 rows is paid in full.

**Cause (read).** `over_the_cap` gives the note the room `cap + cost - own`, with the whole payroll as the cost. A transaction holds 1,024 rows, here 5,120, so no single one can take the note.

**Fix to try.** Count the room for each transaction. See ivory-1.

## The fix

That of [ivory-1](ivory-1-payout-refuses-a-payroll-that-it-can-pay.md), with the same test. Such a payroll is refused before any money moves.
