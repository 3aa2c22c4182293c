# charge-3: a capture on another device reaches no webhook, no `watch` and no `/v1/incoming`

**Found by** a model that tested holds and mandates.

**How it showed.** A desk captured 37 of a hold. The hotel's server posted nothing for 200 s, until somebody asked for its balance.

**Cause.** A watcher subscribes only to its mailbox. Before holds, all income began with a note there. A capture puts nothing in the payee's mailbox.

**Fix.** While a wallet watches or listens and has a live hold made out to it, it reads its account once a second.

**Weighed, and not built.** `serve` already reads the account for its health check, and could have compared the nonce. That would have left `watch` and apps as they were.

**Test.** `a_device_that_watches_reads_another_devices_capture`.

**Cost.** One read a second for each such wallet.
