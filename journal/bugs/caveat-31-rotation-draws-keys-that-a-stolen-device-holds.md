# caveat-31: a rotation can draw the keys that a stolen device holds (open)

**Found by** a model that tested the manual's caveats.

**How it shows.** 200 copies of a wallet were each cut off in a rotation, and the owner then rotated up to 200 times. One copy held the new address's secret, and read a payment. It could not spend.

**Cause.** A rotation's reading keys come from one of 4,096 labels, so that the phrase can find a lost one. A device that was stolen with an unfinished rotation holds one of them.

**No fix was built.** Keeping the new secrets out of the file until the commit would end it. But a rotation that commits after a crash would then lock its own device out, where today it goes on without the phrase. That is far likelier than a theft in those seconds, times 1 in 4,096.
More labels only lower the chance, and each doubling doubles the 0.6 s that a restore spends on an unreadable note.

**Test.** A case among [the known issues](../../docs/known-issues.md).
