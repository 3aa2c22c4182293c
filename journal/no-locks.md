# No account is locked

## The problem

After three rejections in a row, a gateway refused the account for 2 s, doubling up to 10 minutes. That assumed that a rejection is the
owner's doing. But a payer who reclaims a note just ahead of the shop's claim makes the shop lose, at no cost. So does anyone who replays a
captured transaction just before its deadline.

## What replaced it

The lock was there because a rejection costs a proof and stays in the log. Each kind of rejection can be prevented by itself:

| Rejection | Defence | What an honest owner pays |
|---|---|---|
| A note is spent | A replica is asked about the account's next claims. If none can answer, the job goes on | One read, until a commit |
| Late, by deadline or by reference | After three in a row, the next needs 2 s and 8 blocks to spare | Nothing, with any usual deadline |
| An era that has not begun; a mint by another than the issuer, or past the supply's range | The header shows it, so a phone's own proof is refused at once. The kernel refuses such a witness | Nothing |

We first refused witnesses at once too. That changed `BAD_WITNESS` to `MALFORMED`, which a test of the documented answers caught.

A sibling: 32 onlookers could fill a job's list of callers, so that its owner's second call was refused. Senders now displace onlookers.

## What is left

The owner's signature is inside the sealed witness, so a gateway cannot tell the owner's job from a stranger's until a prover has opened it.
A stranger who sends 64 false rivals in those few milliseconds pushes one attempt out, and the wallet sends it again. [A pass](last-caveats.md)
has since ended that.

## Controls

A gateway first repeated a control's refusal for 2 s, to keep a frozen account from filling the log. The independent check then saw a new mint refused
as over a ceiling that had been removed. Only the very intent that was stopped now hears the refusal again. The account's others wait out those 2 s, and the ledger judges them.
