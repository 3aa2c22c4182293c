# Testing payments above the caps, voids that wait, and the two fixes for lost blocks and moved stores

A model that had written none of the code tried to break these changes, on real processes beside the program of 0.6.0, and with hand-made witnesses. The machine was busy with other work, so times are rough.
[The changed tests](changed-tests-0.7.md) have a page of their own.

## Payments above the caps

| Tried | Result |
|---|---|
| Every pair of one note in and one out: 3 recipients, 5 conditions, 4 return addresses and 4 amounts, for a plain and a ruled account | The prover takes 30 of 14,400 for each, and all end with the payee or at the address that the payer named. No money is made, and the balance cap holds. It is now a test |
| One refund from three devices at once, one of them on 0.6.0 | Paid once. A second part is refused on both releases |
| A refund that races a split, and splits of splits | The sums are right, and a fee is paid on each part that is kept |
| Wallets of 0.6.0 that sync, restore and pay afterwards | The same balance and history |
| Provers of 0.6.0 | They refuse it. The order fails at its give-up time, and `--again` pays it after the upgrade |
| A frozen account | Neither way commits |

A return address that names a third party does pass both caps and the fee. By reading, that gains nothing: only a plain payer can name one, within its own cap, and the new note goes no further.
The limits of tills and roles, and the change for intents of 0.5.0, were checked only by reading and by running their authors' tests.

Three faults are open, and none loses money.

- **A new account whose first refund expires cannot try again.** Its only note is above its caps, so it cannot open to void the key, as in quince-2. `refund --again` answers `unknown` although the provers are back. A payment of 1 to the account ends that, and a restored wallet can make the refund too.
- **A split cannot name its payment.** The wallet takes the smallest that it has read and that fits. With several waiting, it split one that had a return address, which could then no longer go back whole.
- **The rest of a split arrives as a new payment.** `arrivals` printed 777 and then 500, for 777 received.

## Voids that wait for room

Fourteen accounts with two devices each overloaded one slot for 70 s, with give-up times of 2 to 5 s. They paid, repeated and cancelled the same keys, and claimed. A quarter of the commands ran 0.6.0 on the same files, and half were killed.
Then every device repeated every key, and the answers were compared with the history of a restored payee.

In three runs, with 774 keys and 1,448 refusals by the pool, no key was paid twice, no `failed` or cancel was taken back, and the money added up.

| In calm | Now | 0.6.0 |
|---|---|---|
| An overdraft fails | 0.39 to 0.45 s | 0.43 to 0.47 s, and once 1.36 s |
| A payment expires and fails, with the prover paused for 3 s | 3.3 to 3.5 s | 3.3 s |
| A cancel is answered, with the prover paused for half a second more | 0.8 to 0.9 s | 0.9 s |

After a flood of 50 s, four wallets of 0.6.0 heard `failed` within 8 s of the pool having room. One new wallet heard it after 9 s.
**The other three commands ended as `unknown`,** 17 to 18 s after there was room. By reading, the gateway's pause of up to 40 s outlasts the command's `--timeout` of 30 s. That is open. In the runs above, every repeat in calm got its final answer, within 24 s.

## Removals and rotations after a loss of blocks

| Tried | Result |
|---|---|
| Two lost rotations, two losses, two devices that redo one rotation, a stolen phone that redoes first, and a rotation by a restored device before the redo | The owner ends with the account, and this program restores it from the phrase |
| A file of 0.6.0 with a policy and a rotation | It opens whole |
| walnut-1 to walnut-4 | None comes back on this program. walnut-5 remains, as the manual says |
| walnut-1, with the file then opened by 0.6.0 | **A removed key had its power back:** [rowan-3](bugs/rowan-3-redone-removal-is-resumed-by-0.6.0.md), mended |
| A key that is let in again in the block of its removal, or under 0.6.0 | **It was removed with no loss of blocks:** [rowan-1](bugs/rowan-1-key-that-was-let-in-again-is-removed.md), mended |
| `restore` by 0.6.0 after a rotation was made again | It works after a chain's first loss. After a second it says `locked_out`, as the fix's own entry foresaw. That is open |
| One of two guardians, who must both approve, is replaced in a lost block | The redo removes the whole role, so the owner must set it again |

## An emptied replica beside an unused notary

These all served again: each disk replaced in turn, with a store and with none; a power cut with one disk lost; one replica or all restored from a saved backup; a disk lost in the upgrade from 0.6.0; and `tally up` with a wiped replica, also in a folder that had been moved.

**An empty store, one replaced disk and one restart stopped payments,** where 0.6.0 went on: [rowan-2](bugs/rowan-2-empty-store-keeps-a-replaced-disk-out.md), mended.

## After the three fixes

The cases of rowan-2, of rowan-3 and of rowan-1 under 0.6.0 were played again on processes, with the five of walnut and the first series of rotations. Each bug was gone, and the other results were the same.
