# field-9: a restore fails over a steady but slow link, and a large ledger needs over 50 Mbit/s

**Found by** a model that tested other systems' public bug reports.

**How it showed.** At 5 Mbit/s a restore failed after 10 s at every try, and a large one needed over 50 Mbit/s.

**Cause.** A whole piece of 8 MiB had to arrive in 10 s, while up to 256 shared the link.

**Fix.** A download from a bucket fails only when no byte has come for 10 s.

**Test.** `a_download_goes_on_for_as_long_as_its_bytes_come`.

**Cost.** A bucket that trickles can hold one download for 17 minutes. An upload still has 10 s for each piece.
