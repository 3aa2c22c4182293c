# Sealing that a third party can check

## The problem

`tally receipt verify --to SHOP` passed a payment whose note was sealed to another key, or was garbage: the shop's account was paid, and the
shop never saw it. The verifier has the note and the address but no secret, and rustls's HPKE draws its own ephemeral key, so the sealed
bytes could not be checked. Datagrams need HPKE's exported secrets too, which rustls does not give.

## Options

Times are for a 200-byte message, 5,000 in a row on one core of a busy machine.

| Option | Seal | Open | |
|---|---|---|---|
| Keep rustls, and have the shop's wallet try to open the note | 47 µs | 44 µs | `verify` would need a wallet, and a court or a help desk has none |
| Put the ephemeral secret in the receipt | | | rustls does not hand it out |
| The `hpke` crate 0.15, with a seeded generator | 174 µs | 110 µs | A payment is sealed twice and opened twice, so this adds about 390 µs to each. The format would also depend on how the crate draws from its generator |
| **RFC 9180's key schedule on aws-lc's X25519, HMAC and AES-GCM** | | | The same primitives as rustls. About 100 lines of ours |

We chose the last. It is tested against the RFC's vector, and against rustls in both directions.

The ephemeral secret is a hash of the recipient's key and the whole note, whose serial is secret and random. Equal inputs give equal
bytes, which shows nothing that the commitment beside them does not. A version 1 note was sealed with a random key, and stays uncheckable.
