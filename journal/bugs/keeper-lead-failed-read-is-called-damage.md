# A disk that failed to read was called a damaged wallet

**Found by** a model that tested the clients, which saw it once as a server's disk was shut down. The file was sound afterwards.

**How it showed.** With `EIO` on a read, the wallet said "the wallet file is damaged: restore it from the recovery phrase". That advice loses a shop's requests and its saved cancels.

**Cause.** SQLite takes `EIO` on a read for a corrupt file system, and reports it as a corrupt database.

**Fix.** The layer under SQLite turns it into a plain failure to read, so the wallet says "cannot use the wallet file: disk I/O error". The code is `storage`, as before.
That first missed the two reads that find the file's version, which go through no layer. After an error there, the wallet reads the header again, and reports that read's failure if it has one.

**Test.** `test_a_disk_that_fails_to_read_is_not_called_damage`, which fails each read in turn with strace.

**Cost.** None.
