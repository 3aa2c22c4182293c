# Encrypting the whole wallet file

## The problem

On 675d7b9a a passphrase covered the keys alone. `history --offline` printed every amount, address and memo without it, as did any SQLite program. The journal and the outbox in the lock's file held the same.

## Options

| Option | Verdict |
|---|---|
| Encrypt each row's body | Keys, request ids and positions are indexed columns, and would still show |
| SQLCipher | It needs OpenSSL, and a phone's build needs only a C compiler today |
| **Encrypt in the layer that already checksums each page** | Built. The tag replaces the CRC, and takes 28 bytes of a page in place of 4 |

Nonces are random, and a busy shop writes 2^32 pages in about a year, which is the limit of AES-GCM. So it is AES-GCM-SIV.

## What needed care

- **The journal.** SQLite sums every 200th byte of each page there, and takes a wrong sum for the journal's end. With only the pages encrypted, any other program that opened a crashed file, 675d7b9a included, would drop the journal and leave the write torn. The layer adjusts each sum to the stored bytes, and a test lets plain SQLite undo the crash.
- **Temporary files** stay in memory, and the layer refuses to open one.
- **A wrong passphrase or damage.** The header holds the salt, four more bytes of the derivation and a CRC, so the two are told apart before any page is read.
- **Reading that header** goes through SQLite. Closing a descriptor of our own would drop the process's locks on the file.
- **Changing the passphrase** writes a copy and renames it. In place, a crash would leave pages under two keys. Wrapping one data key would be quicker, but an old copy and the old passphrase would then open all later ones.
- **Argon2 runs once.** A command opens the file up to five times, so the passphrase keeps the key that it has derived.

An old file's schema is still migrated without the passphrase. It is encrypted when its keys are first unlocked.

## What it costs

CPU time of the whole command in ms, as the median and range of five runs that alternate between a plain file and its encrypted copy. It is one build of the tests' profile, on three cores of a busy Xeon, so wall times were not taken.

| File | Command | No passphrase | Passphrase |
|---|---|---|---|
| 139 kB | `address` | 8 (7-8) | 144 (133-160) |
| | `history --offline` | 8 (8-9) | 138 (134-143) |
| | `pay` | 17 (15-20) | 146 (141-161) |
| 27 MB, 50,000 payments | `address` | 7 (6-9) | 120 (118-130) |
| | `history --offline` | 327 (256-342) | 437 (404-464) |
| | `pay` | 18 (17-19) | 147 (134-150) |

The difference is 110 to 136 ms whatever is read, so it is Argon2, which a payment needed before too. Decrypting the pages is lost in the noise.
Setting the passphrase took 149 ms on the small file and 236 ms on the large, in one run each. The large one grew by 0.1%.
