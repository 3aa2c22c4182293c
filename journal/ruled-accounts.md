# Ruled accounts

## The problem

An account had one key. In a trial as a merchant, a till that could refund drained 999,000 of 1,000,000, and a lost phrase lost the money. The ledger must still execute nothing, and plain accounts must keep their bytes.

## Decisions

**The rules' hash stands in the owner's place.** The design gave a ruled state a tagged tail. That would have changed `AccountState`, which is `Copy`, stored in wallet files and used in 25 source files. With the hash of policy and counters as `owner`, no format changes.
"Never plain again" then needs no rule, since nobody can sign under a hash.

**One function builds the intent, for wallet and prover.** The plain kernel checks field by field, and its `Draft` builds the same fields apart. For ruled accounts the prover builds the whole intent again and compares. No field can be forgotten, and fees later took no change of the prover's side.
The wallet repeats no rule either. It offers the kernel each role that it has a key of, and halves a refused plan. A first sketch computed each role's allowance in the planner, which would have been a second copy of every limit.

**The record has a checked part and an annex.** Checking the whole record would have moved idempotency keys, voids and extensions into the kernel. Checking none would let a stolen till lock the owner out with one garbled record.
So the kernel writes what rebuilds the state, and the wallet's old record follows unchanged. A reader takes that annex only if it agrees with the outputs.
The checked part has the total sent, and not each recipient. A full payout's annex can take 303 of the 320 bytes that an output buys, and a recipient needs 40. So a lying key can hide where money went, but not how much.

A key that prover and owner share would have saved an X25519 on each side. It would also have let each prover read the account's later records, so the record is sealed with HPKE.

**Padding is no note.** The design bought room for a long policy with notes of 0 to oneself. Those would sit in the mailbox for ever. A blank output takes 42 bytes, and is in nobody's mailbox.

**A refusal is not final.** An overdraft voids its key. If a forbidden order did, a clerk's try would kill the key that the board is about to approve, and a till at its daily count could not even void.

**Guardians sign, and never transact.** In the design a guardian makes the transaction, which needs the account's state and so shows it the balance. Here the guardian signs an approval of the heir's key, and the heir makes the transaction.
That reuses approvals and their stamps, and gives "two of three guardians" for nothing. The approval names a key and not a policy, since the heir cannot read the old policy before a guardian has answered.

The design allowed one pending recovery at a time. An heir who lost the new phone during the delay would then have blocked recovery for ever, so one that is ready can be replaced.

**One kit for members, guardians and heirs.** It is the view key under a secret that is sealed to each Ed25519 key of the policy, taken as an X25519 point. A second key for each member would have had to be stored in the policy or beside it.
A rotation outdated that first kit, so it now [lies in the ledger](lasting-kit.md).

**A threshold binds only what sends or governs.** The model wanted it for every transaction. Then an account that two people govern could not claim a payment, or void a key, without both.

**A tier cannot be put aside.** In the design a witness may show any valid tier. A merchant could then claim under the base tier, with no fee, and pay under its own, with no cap. The certificate is in the policy, and only a later one replaces it. Its signature is then checked once, too.

## Wrong guesses

- Two more pointers in a wallet's progress seemed free. They took an idle wallet from 400 to 416 bytes, which a test bounds. A boxed slice and a `NonZeroU32` won them back.
- The first recovery with a delay of 1 s would have waited 121 s, since the delay counts from the transaction's deadline. Such a transaction gets a near deadline.
- A transaction's latest time was first taken as no earlier than its reference. The random runs showed an honest intent, sent again after a long outage, being called a bad witness for its day, when it had only expired.
- A payout of 3,000 rows that passed a role's daily amount took 6.9 and 9.5 s to stop, since the plan was halved anew for each row. A refusal now takes the payout's other rows with it, and every payment that is no smaller. It then took 0.6 s.

## Measured

In the kernel, for a payment with no inputs. Each is the best of many calls on one core of a busy EPYC, in the test build. A proof is 200,000 µs.

| | Build | Execute | Intent | Witness |
|---|---|---|---|---|
| Plain | 64 µs | 59 µs | 250 bytes | 278 bytes |
| Ruled, with one key | 108 µs | 146 µs | 372 bytes | 469 bytes |
| Ruled, with five roles | 114 µs | 149 µs | 372 bytes | 831 bytes |
| Plain, 1,000 payments | 45 ms | 0.7 ms | 123 KB | 73 KB |
| Ruled, 1,000 payments | 46 ms | 42 ms | 123 KB | 106 KB |

Sealing each output again is the only cost that matters: a fifth of a proof, for the largest transaction. It keeps a till from burning a refund, and an approved payment from being sealed to another key.

On a local network with real proofs, on three busy cores, in the test build. Each is one run. The large policy has 16 roles and 182 keys.

| ms | Small policy | Large policy |
|---|---|---|
| `pay`, plain and then ruled | 504, 529 | 370, 344 |
| `policy set` | 492 | 416 |
| `policy show`, `policy kit`, `limits` | 33, 24, 115 | 23, 34, 54 |
| `join` | 399 | 223 |
| A till's `refund`, and a refused `pay` | 606, 44 | 377, 23 |
| `propose`, and the last `approve` | 218, 618 | 70, 284 |
| `recover request`, `approve`, `start`, `finish` | 28, 16, 709, 542 | 15, 15, 604, 445 |
| HTTP: the policy, a kit, the limits | 11, 14, 16 | 5, 15, 5 |
| HTTP: set the policy, propose and pay, veto | 379, 382, 397 | 342, 382, 376 |

The machine's load decided more than the policy's size. Each call that commits takes one proof and one block.
In the same run, a wallet of 675d7b9a paid a ruled account, claimed its payments and verified its receipt, and the audit was clean.

## Checked

Each of the 32 `require` calls of the ruled kernel and of the tiers was switched off in turn, and each time a test of `crates/core/kernel/tests/ruled` failed.
`members.rs` runs four members at random against the real kernel and ledger, with stolen keys that garble or replay annexes, crashes, lost replies, outages, lost blocks and changing fees. Another random run races starts, vetoes and finishes through crashes and lost blocks.
