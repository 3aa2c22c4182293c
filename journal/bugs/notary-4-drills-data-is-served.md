# notary-4: real replicas served from a drill's data

**How it showed.** A drill's three `data/` folders were put under the real replicas, as an operator might after a rehearsal that went well. `tally status` then said that payments work, with other alarms. Over 400 real blocks were gone, and no block recorded the loss.

**Cause.** A drill ends with a resume, so its disks are on a later chain than the notary's. The notary lets that pass, since a forced resume makes such a chain too. The real replicas left out the drill's orders as unsigned, and among them was the one that records the loss. But the disks' records said that the resume was over.

**Fix.** A replica serves a chain only if its own ledger shows the loss that began it. Only the real authority can put that there. Such replicas write no tip either, so the real disks can still be put back.

**Test.** `real_replicas_serve_nobody_from_a_drills_data`.
