# region-5: a starved gateway wavered before it sent its wallets away

**Open. It could not be made to show, and no fix was tried.** A model saw it in [one run of a country's load](../country-again.md#what-is-left), where receipts took up to 7 s.

**What was tried.** One of three gateways had a core of its own, under 1,500 taps a second in all, half of them cold. A real-time loop then took nine tenths of that core. In one run, no tap of the next 16 s waited over 5 s.
The original's other gateways were nearly full too, and these had room. A gateway stops sending wallets away when the others say that they are full, so that is the next thing to try.
