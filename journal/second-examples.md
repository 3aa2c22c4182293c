# Other examples of the same mistakes

After the wallet's wrong answers were fixed, each was tried again with other examples, on real processes. These
were still wrong.

| Tried | It gave | Now |
|---|---|---|
| A one-time request, with `--key k1`, with no key, and with `--key k2` | Three payments | One, and exit code 5 |
| A key that failed on one device and was then paid on another | "Will never commit", and "Cancelled" | The wallet catches up before it answers for any key that has ended |
| `--key Inv-1`, then `inv-1`, for the same payment | Two payments | Exit code 5, from the command line only |
| A request that release 0.1.0 had paid, scanned again | "Used with other details" | A repeat |
| `pay_many` with a key that had failed | It paid the others | It pays none |
| The rows `A,1,250` and `B,2,5` | It paid 1 | Refused, unless that column counts the rows |
| A payroll appended to itself, with its header | Every row twice | Refused |
| Paying from an account whose only note was in a lost block | "Unknown" after 120 s | "Failed" |

## One request, many keys

| Option | Why not |
|---|---|
| Refuse `--key` with a one-time request | Scripts are told always to give a key, and `--no-wait` needs one |
| Pay under the request's key, and keep the user's as an alias | The ledger would not hold the user's key, so other devices and the history would not know it |
| Catch up before each scan | It costs every scan a second round trip |

So the wallet finds earlier payments by the request id in their memos. A device that has not read one yet loses the race for
the nonce, reads the winner and stops its own order. A request whose memo and id pass 140 bytes together is known only by its key.

## A clock that is ahead

A wallet guesses the chain clock from its own, so that it can pay in one round trip. With a clock that had been set ahead it
signed a deadline that was late by as much, and only the gateway's good will kept the give-up time.

Reading a header whenever the two system clocks disagree would mend that, at the price of a round trip. Counting only the uptime
mends it with none, since the uptime is still right in that case. After a reboot the uptime is only a lower bound, so the guess is
early and the first payment may take two round trips. An early guess is safe, and a late one is not.

## A network that says nothing

With two gateways that took every byte and answered none, `pay --timeout 1` and `balance --timeout 1` were still waiting after 45 s. A
call moves to the other gateway whenever one is late, so it fails only if both links die in the same moment, and the time-out ran only
from a failed call. Now the client also tells how long it has heard no byte from any gateway, and the time-out runs on that too.
