# ivory's report, on 0774a283

A model that had written none of the code tested the fixes to the wallet's file and to payrolls.

I ran from 00:59 to 01:09, on a machine with a load of up to 200. No find loses money or pays twice.

## Finds (all rank 3)

| Find | What happens | 9177c209 |
|---|---|---|
| ivory-1 | `payout` refuses a payroll under a balance cap that it can pay (ec9def54) | right |
| ivory-2 | A payroll of over 1,024 rows passes the cap check, pays part and stops | has it |
| ivory-3 | Of two commands started together after a crash, one fails with ENOENT (fd1d3aff) | right |
| ivory-4 | Two commands started together play the journal into a backup | has it |
| ivory-5 | maple-1 remains for a file of 0.5.0 that has only had requests | has it |

Each script repeated, its control passed, and ruff is clean. Scripts 3 to 5 need strace, and 5 needs `TALLY_0_5`.

## What ran and held

- `request` with a kill or an error at each sync and each write of a plain file, and at each sync and every third write of an encrypted file and one of 0.5.0: 102 runs. Each was then used as it stood, and with its copy from just before in its place.
- `passphrase` (plain to encrypted) killed at each sync, 17 runs, as it stood and with the plain backup in its place.
- Six processes on one file with random kills and EIO, for 70 s and 35 s. All 133 payments were made once, and `integrity_check` passed. All 231 confirmed requests of the second run were there. The first run's check of requests got 404 for every id, from a URL that I had guessed, so it shows nothing.
- keeper's `pl.py`: 157 power cuts on three disks, one wallet encrypted. Nothing was wrong.
- Misspelt `mandate collect` and `mandate charge` in a later period: on a twin, after `close-period` and on a restored file. No committed charge was repeated.
- 15 shapes of payroll under a cap, on both builds.

## Not tried

- ed39b10d, 5dac05e1 and 22b5849f were only read. So were b3ef62d6's failed reads and its cancelled first charge.
- Writes too large for SQLite's cache, `passphrase` on a file of 0.5.0 (my harness failed), fees together with a cap.

## Leads

- `POST /v1/captures` with key `MAY` charged a later period of a mandate that the command had charged under `May` (seen once). Only typed keys are folded, which looks intended.
- Read only: `is_foreign` turns a failed read of the journal or header into `None`. A passing EIO then falls back to the stamps, which have maple-1.
- Read only: 5dac05e1 renames a setting and a field of the pair's page, with no fallback. I did not check whether a release had the old names.
