# Trying the manual: the browser's wallet and the back end

**A model made this trial.** It wrote none of the code. It read only the README, `docs/`, the OpenAPI file, the package's types and `--help`, and opened a part's source only once that part's first trial had ended.
No person has tried these pages.

Every network was a `tally up` on four hardware threads of a shared machine, whose load average was between 30 and 800 on 32 threads. The sizes are small, so this says nothing of the rates in [Performance](../docs/performance.md#a-back-end).
The back end's jobs ran on main of about 15:45 UTC. The main steps of jobs 1 to 6, and the growth, ran again on a build with the back end's last changes.

## The browser's wallet

| Job | From the manual alone | What was seen |
|---|---|---|
| Build and pack | Yes | `build` took 3.5 minutes, and fetched its own Rust. The package installed outside the checkout |
| Pay from a new Vite page in headless Chromium | Yes | The manual's `main.js`, unchanged but for the address, received 100 and paid 5 back. Vite's build of it is 1.83 MB gzipped by its own count, which leaves out the worker's 14 kB |
| The same in Node | Yes | Only the reading of `client.json` changed. The command line then paid from Node's file |
| Move a file to the command line and back | Yes, but for one step | **The page said to run `tally wallet sync`, which does not exist.** Without it the file moved both ways. Each side paid, and answered the other's key as a repeat |
| The example app, 360 pixels wide | Yes | `demo` started it, after an 18-minute build of `tally` on the loaded machine. Making a wallet, test money, paying a link, money arriving with no reload, the history and a restore all worked. A link that was paid twice said "paid already". A memo with `<img onerror>` stayed text and wrapped. An overdraft, a mistyped address and a wrong phrase each had a plain message |

No QR code was scanned, and no payment was made to be queued or unknown.

The first load was timed from navigation until a new wallet showed its balance, in a new profile each time. The target is 2 s.

| Who clicked through the phrase | Five runs, in s | Load average |
|---|---|---|
| Playwright, from outside | 2.80, 2.67, 2.63, 2.60, 2.51 | 705 to 730 |
| A script in the page, on the page's clock | 1.75, 1.55, 1.70, 1.46, 1.60 | 742 to 749 |

The first series misses the target. It includes Playwright's waits around three clicks, and its first screen came after 1.2 to 1.4 s. The second was made after it, to leave those waits out. Neither ran on a quiet machine.

## The back end

| Job | From the manual alone | What was seen |
|---|---|---|
| 1. Sales and payouts | Yes | The webhook got the same events as `GET /v1/events`, in order, also after its receiver was down and `serve` was killed. In a batch, a bad address and a reused key each got their own refusal, and the good payment was made |
| 2. The bank's side | Yes, with `--help` | 100 callers made 200 top-ups in 8 transactions, 300 mints in 12 and 300 redemptions in 14. All 800 repeats moved nothing. A rejected cash-out left the supply as it was. The supply, the statement and the export all came to the expected 7,300. **The end of the day cannot be run on a network made that day**, and only `--help` said that a time will do |
| 3. Push notices | Yes, after two errors | Added addresses got notices, also for payments made while `notices` was killed. The example's `--after "$LAST_CURSOR"` fails at the first start. A bad line in the changes was passed over, and then refused the restart until it was deleted. A removal shows only after an hour, so **none was seen to take effect** |
| 4. Events | Yes | Received, late, sent, failed, two parts of a refund, expired and withdrawn all came from a cursor. The list of requests showed each status, and `refunded` |
| 5. Export | Yes | An export that was resumed equalled the start of a later whole one, byte for byte |
| 6. A missing payment | Yes | An address with 200 unclaimed top-ups showed them with their times. `tally find` took 12 digits of an id, and voids were labelled |
| 7. The limit | Yes | With 2, 5, 10 and 20 payers, `tally status` put the provers first, at 15, 42, 81 and 100%. A payment took 0.35, 0.41, 0.77 and 1.5 s. The live page agreed at 40 payers. No other role was driven to its limit |
| 7. Growing | Yes | From loopback to two hosts, 308 payments were made meanwhile, the slowest in 0.91 s. From `--host` to three, 142, the slowest in 0.76 s. None failed, the payee had exactly their sum, and the audit passed. The hosts were loopback addresses |

Mistyped, cut, empty and foreign cursors, bad addresses, missing files and unknown fields were all refused. The errors were clear, but for those below.

## What was mended

| Where it misled | Now |
|---|---|
| A monitor's folder from before the replicas moved said "Payments do not work: the chain has stalled", while they worked. The manual said to remake it only after adding a node | If no replica answers and a gateway serves, the line adds that the folder may have old addresses. The verdict stays, since a gateway still serves for a moment after the replicas die |
| `tally status` said "give each more or faster cores, and they wait 4 s for the pool" | "payments wait" |
| `tally find 5f0c` said that it was "neither an address nor an account id" | It says what it takes |
| A negative amount in JavaScript gave "invalid digit found in string" | It says what an amount must be |
| The types said only "In seconds" of a request's `expires`, so 900 made a request that ended in 1970 | They say that it is a date, with an example |
| "Add provers" on one machine of four threads: the scaler went from 2 provers to 5, and the rate stayed near 12 a second | The manual says that slow provers need another machine |
| The shop's and the bank's examples used one port. The bank's wait for an event had no cursor, so it returned old events at once. Its check of the issuer's balance left out its own mints and unclaimed notes | [The page](../docs/bank.md) is mended |
| `set-store` says to copy the old store, and the page on growing did not | The page says when that is needed |

The refusal of a bad line at the start of `notices` stays. The line may stand for a user, whose notices would be lost once the cursor had passed them.
