# rescue-12: a lost base tier comes back over a newer one, at an unrelated command

**Found by** a model that tested backups and recovery.

**How it showed.** A lost base tier came back over a newer one.

**Cause.** No amendment overruled a rulebook, so only serials decided.

**Fix.** A later rulebook overrules every lost one. The first is left out, since a resume that opens the register orders that again.

**Test.** `a_later_rulebook_overrules_every_lost_one`.

**Cost.** None.
