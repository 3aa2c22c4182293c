# A business in the network's simulation

## The problem

Holds, policies and tiers each had a random test of the wallet's machine against one ideal server. None met another feature, a real gateway, a pool or an election, and most earlier bugs had come from such meetings.

## The design

`tally-sim --business` adds them all to the ordinary storm. We kept one world and one oracle, and added a judge that reads each committed witness and shares no rule with the kernel.
The oracle holds that no block is ever lost, so lost blocks stay with the wallet machine's random tests. No run has all the features and a loss of blocks together.

The first version picked a device and an act at random. In 38 passing seeds it captured 4 holds and let 1,473 expire, since few devices had read a hold when they were picked.
Now most devices listen, and each plans a hold's end as it finds it, often at the edge of a period. 298 seeds then captured 664.

## What it found

No seed made or lost value, or broke a limit. All five bugs stopped a wallet from going on.

| Bug | Features that met | The mend |
|---|---|---|
| A till stopped claiming sales. It put the shop's own expired hold into each claim, which a till may not take | Holds, tills | A device that cannot pay leaves such notes alone |
| An order never ended if its role could make no void, as with an heir after a leap, or a clerk at its daily count | Voids, roles | It is refused, and its key stays unused |
| A claim that the balance cap refused held up every cancel and overdraft for a minute | Voids, caps | Only a refused void pauses voids |
| A phone that proves in 5 s could never start a recovery with a short delay, since each attempt lived for under 5 s | Recovery, own proofs | The attempt's life counts the device's proof too |
| After a restart, orders that had given up got no answer for an hour. They share the longest deadline of any order, and a record voids only about a dozen | Restarts, voids. It needs no business, only its many failures | A commit now prompts the read that ends them |

With the first four mended, 997 of 1,000 seeds passed at cc9aa8a3, with 115,502 transactions. Seeds 963 and 980 showed the fifth. Seed 426 showed capture-1, [a late answer](holds.md#a-payment-behind-an-expired-capture).

The third first passed as a slow seed, because the draft allowed that minute. The business storm now has the ordinary 90 s.

Refusing every order that lacks its void would have been wrong. An app that was told "expired" may have paid under a new key, and its next look at the old one would then pay again. Such an order keeps waiting.

Two failures were the simulation's own. The judge did not know that a rotation starts the roles' daily counts again, as any new policy does.
And a simulated phone treated a kernel's refusal as fatal, where the real one asks the pool. That happens when it learns of a rulebook between building and proving.

## Found outside it

- A key that was both a till's and an approver's could not refund. The wallet fetched its proof of the sale only if the till's refusal was the one reported. A new test of the HTTP API showed it.
- Replicas told the first rulebook for ever. A wallet whose gateway passed that call on took the network to have no tiers. The independent check showed it, and the simulation could not, as its nodes share one keyring.
- A wallet that waited for the rulebook read its account again after each answer, with no pause. Run 2511 of the machine's random restores showed it, far past the 20 that CI runs. CI now runs that one too.

## Recovery over HTTP

| Option | Why not |
|---|---|
| No calls, as before | A bank that guards its customers' accounts would run a process for each request |
| The phrase in the call's body | Proxies log bodies, and each caller would hold the guardian's secret |
| **The server reads one phrase from a file** | Chosen |

## Beside release 0.4.0

On a local network with a daily cap, a fee and a ruled shop, a wallet of 675d7b9a was given a hold and a mandate. It passed over both, paid the shop, reclaimed a payment and claimed a refund. Its receipt verified, and the audit was clean.
