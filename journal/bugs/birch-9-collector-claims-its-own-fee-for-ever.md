# birch-9: a watching collector claimed its own fee for ever

**Found by** a model that tested the clients and connectors, as a lead.

**How it showed.** Under `--sweep-at 1`, a collector with no certificate paid a fee of 1 on each note of 1, which was swept to itself. `watch` claimed that note, and so on without end.

**Cause.** A fee is rounded up, so at 1 it is the whole amount.

**Fix.** A watching wallet leaves a note unclaimed if its account is the collector, the note has no memo or return address, and its claim would sweep all of it straight back. `claim` still takes it once.

**Other options.** The kernel could spare a collector its own fee. That changes the bytes of an intent, so wallets and provers of 0.5.0 would disagree with new ones.

**Test.** `a_watching_collector_does_not_claim_its_own_fee_for_ever`, in [tiers.rs](../../crates/wallet/machine/tests/machine/tiers.rs).

**Cost.** A watching wallet looks up its tier for each bare note.
