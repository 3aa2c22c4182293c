# Paying once

**Problem.** A transaction lives for 60 blocks, so one payment may be built many times, by several
devices, across crashes. It must commit at most once, and "will never commit" must never be wrong.

**Choice.** The logic is a state machine with no I/O (b539040), which the CLI, the bindings, the benchmark
and the simulation all run. Two rules carry the whole promise:

1. Every attempt on one account state takes the same nonce, so at most one commits. The wallet moves to a
   later state only by reading the record that made it, which lists the keys that it paid.
2. An order fails only on a checked account proof, at a height that none of its attempts can outlive.

| Option | Why not, or why |
|---|---|
| The ledger remembers idempotency keys | An index that grows with the chain, and keys that the ledger can read |
| Believe a gateway's "never" | One wrong or lying gateway would cause a second payment. It now only tells the wallet where to look |
| Save each attempt, and resend it after a crash | Not needed. The order and the last height that an attempt could reach are enough |
| Keys in the sealed record (chosen) | A restored phone or an old backup learns them by catching up, which it must do before it can pay |

Only the last was built. Its price is that failures are not in the ledger: another device can still be
told to pay under a key that failed here. A payment that gives up also waits for its last attempt to
expire, up to 60 blocks, before it is reported failed.

The machine forgets a key once it ends, and the file remembers it. That keeps an idle wallet small enough
for the benchmark to hold 3 million, but it makes the file part of the promise: see
[wallet-file.md](wallet-file.md).

**What we got wrong.** The machine's tests passed while the commands around it could still pay twice. We
reproduced the first of these on a live network at 025f967, and found the others by reading. All are fixed in 3fd559e.

| Fault | Fix |
|---|---|
| `pay ADDRESS 5` with no `--key`, interrupted and typed again, delivered 10. The second command resumed the first order and added its own | The file keeps a key that the wallet chose until the receipt has been printed, and gives it to the same payment again |
| "Failed" and "cannot open the file" both exited with 1, so a script could take the second for the first and pay under a new key | "Failed" exits with 4. A storage error while an order is out is "unknown" |
| A request's key is derived from its id, so one overdraft made that code unpayable for ever | A scanned request tries its failed key again. It still commits once |

For the first, matching only pending orders would have been simpler, but any other command, such as a
running `watch`, finishes those unseen. Requiring `--key` would have been safe, and worse to use. The receipt is printed
before the key is released, so a kill between the two swallows the next equal payment, with a notice,
rather than doubling this one.

**Contested notes.** A sender who took back one note a block could starve every other contested claim,
since one spent note voids its whole transaction. Senders who have won a race now go last, and each lost
race halves the batch (c5b9b8a).
