# Making "will never commit" hold on every device

**Problem.** At 447d41e a failure was known only to the file that gave it. A phone was closed with `rent` unfinished, a tablet cancelled `rent`
and was told "will never commit", and the phone's next `balance` paid it. The same held for a give-up and an overdraft. Keys that the wallet
derives (a request's, a refund's, a payout row's) were worse: the wallet itself tried them again, so one device took its own answer back.

The old model could not see it, since it asked only that a device's *own* attempts stay dead. Asked the wider question, the old rules fail in a few steps.

## What can be promised

The other device's attempt may be at large with a later deadline. Only a transaction at its nonce stops it, and only the ledger can tell that
device afterwards. So a true "never" costs a transaction, and cannot be given while the pool is down.

| Option | Why not |
|---|---|
| Void on a cancel only | The planted break `VoidsOnlyCancels` is caught. It was not at first: every tap came at tick 0, so all deadlines were equal |
| Answer at once, and void in the background | The answer is wrong exactly when the pool is stuck, which is when people try a second device |
| Void only if the account is known to have several devices | The first device cannot know of a restored one that has made no transaction, or of a copied file |
| **Void first, then answer** (chosen) | A failure takes a proof, and is "unknown" while the pool is down |

That price is needless where no other device can know the key. An app that draws its
own keys can say so (`alone`), and the benchmark's phones do. It is off by default, since a broken promise is silent.

The command line's random keys skipped the void at first, but the answer prints the key, and a second device then paid it.

An account that has never received money can make no transaction. At first its failure stayed local, and so could be taken back. Letting a void open the account
would let any stranger fill the ledger's state for free, and is a change of the kernel that old provers refuse. So the order is dropped with a refusal that promises nothing.
The random runs caught our first version of this exception, which also applied when another device had just opened the account.

Failures that 447d41e stored stayed local at first. [They are now voided too](last-caveats.md).

## The bytes

A wallet of 447d41e that meets an unknown kind in a record concludes that it is shut out. Of the kinds that it knows, only a rotation needs nothing
in the intent, and it decides that a rotation happened by the generation. So a void is a rotation's entry in a transaction that keeps its generation.
The old wallet goes on, and refuses the key as used. It lists a rotation that did not happen, and would answer a cancel of that key with "too late".
Its file is mended when it is migrated.

A record has 219 spare bytes: 12 keys of 16 bytes, or 3 of 64. A payout therefore voids nothing. It never calls a row failed, and forgets the rows that gave up.
That opened a race, which an old test caught once: a row that gave up between being listed and being resumed was taken as new. The two are now one step.

## A new try

`--again` uses the same key. Derived keys (`KEY~2`) would have made a void absolute, but each look-up would have had to walk the tries. The cost is that a
device which reads another's void cannot answer yet, as a later transaction may have paid the key. It answers after the next account proof.

A refund's first part can now follow its second, so what is left is counted over all parts, and again when another device makes one.

## Reclaim windows

The moment is in the note, which is fixed at signing, so a 22 s queue used up a 20 s window. A moment relative to the note's block would be exact, but
is a new kind of note that old recipients cannot read. So the window counts from the attempt's deadline.

| The attempt lives | Result |
|---|---|
| 2 s, then the order's whole patience | The simulation's patient payer waited an hour to reclaim |
| 2 s, then 30 s or four times the quote | One limping machine outlived the first attempt in 1 seed of 24 |
| 5 s, then the same (chosen) | 40 of 40 seeds |

## Losing the nonce to one's own till

A device that claims a note in every block always has three attempts ahead, and hears nothing of the rivals that it beats. It now stops for 1.2 s
after 30 s without a break, and after 4 s once it has seen another device's transaction. In virtual time the first payment gets through within 32 s and later ones within 6 s.
Under an unbroken stream that delays about 4% of claims, by calculation. A signal from the gateway would be better aimed, but the rivals may be at different gateways.
