# caveat-15: a wallet of 0.4.0 pays a cancelled key after the replicas' machines restart (no fix but the update)

**Found by** a model that tested the manual's limits and warnings.

**How it showed.** A phone of 0.4.0 waited in `pay --again` while its tablet cancelled the key. After a leap of the chain clock it paid.

**Cause.** That release dates a try by counting back from the newest header, so every void before a leap looks older than the try. 0.5.0 does not. [leaps.md](../leaps.md) shows that the intent is, byte for byte, that of a right try.

**Why no server can mend it.** What was left to try was to refuse the sender instead of the intent. This was worked through against the two releases' sources, and nothing was built.

| Way | Why not |
|---|---|
| Refuse wallets of 0.4.0 after a leap | A server cannot tell them from 0.5.0's. Between the two, `public.proto` gained fields only in answers, and a plain account's witness is the same. The mark in a record's nonce can be checked only with the account's keys |
| Refuse each wallet that does not name its release | That stops every wallet of 0.5.0, which has no such bug, from the first reboot on |
| Refuse those for some minutes only | A phone that sleeps waits for any time, and then pays as before |
| Refuse by the flag that 0.5.0 sets in datagrams | A call over a session has none, and those of 0.5.0 use sessions too |
| Do not leap | A payment then commits after its user gave up, on every wallet |

So a server that lets wallets of 0.5.0 pay after a leap also lets this try through. The fix is in the wallet, and has been since 0.5.0.

**It shares no cause with [juniper-4](juniper-4-clock-leaps-past-accepted-payments-if-gateways-reconnect-seconds-late.md).** That was a leap which a running gateway could have spared. Here the gateways restart too, so the leap is right, and only the old wallet's reading of it is wrong.
