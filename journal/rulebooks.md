# Getting the rulebook in force to every kernel

## The problem

A proof names the rulebook that its kernel applied, and gateways refuse any other than the register's. Provers and wallets named `Rulebook::FIRST` as a constant. Nothing ordered a second one yet, but the first use of the mechanism would have stopped every payment.
It was found by reading.

## Options

| Option | Verdict |
|---|---|
| Put the rulebook in the charter, which already reaches everyone | Wallets of 675d7b9a parse charters strictly |
| Every kernel keeps all rulebooks with their heights, and picks by its reference | A resume replays an amendment at another height. A dispatcher and a gateway that disagreed on that height would refuse each other's work |
| Kernels apply the newest, and gateways admit only that | Every proof under way is lost at a change, and a dispatcher's cache of proofs would hand the outdated one out again |
| **Kernels apply the newest. Gateways also admit a former one, for a reference from before its end** | Chosen. No proof is lost, and an old rulebook lives on for at most 60 blocks |

Only the last was built. A dispatcher sends the rulebook down the same ordered link as its tasks, before it takes in the header of that block. So no prover gets a newer reference with an older rulebook.

Wallets ask for it only after a refusal, and keep it in their file. Asking first would add a round trip to a cold payment, which takes one call. It needs no signature: a wrong rulebook only gets a transaction refused.
Before a wallet tells its user that a limit forbids an order, it reads both the account and the rulebook again, since either may have been relaxed.

The design had a rulebook start an hour after it is ordered, with wallets satisfying both meanwhile. That was left out. It protects only a payment that is accepted, left offline and then made illegal, and a fee makes "both" impossible, since it changes the signed state.

## Checked

`payments_go_on_while_the_rulebook_changes_and_an_outdated_proof_is_refused` orders two rulebooks under four paying wallets, one of which proves on its device. It then stops every prover, and that device still pays.
