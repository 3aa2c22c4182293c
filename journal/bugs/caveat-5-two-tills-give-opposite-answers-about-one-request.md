# caveat-5: two tills give opposite answers about one payment, and `expired` turns into `paid`

**Found by** a model that tested the manual's limits and warnings.

**How it showed.** One till called a payment late or underpaid, and another did not. An `expired` request turned `paid`.

**Cause.** Requests and withdrawals live in one file, and every file judges.

**Fix.** None was built. Two tills share only the ledger, so withdrawals and the claiming device's verdict must go into the account's records, in a new field.

**Wrong guesses, and what is left.** Voiding the request's own key would need no new field, but hides a fact in a key, and a second void moves its date. Giving null for `late` on every till but the maker's would undo what stamps are for.

**Test.** None yet.

**Cost.** It would take a transaction for each withdrawal, which an account with no money cannot make.
