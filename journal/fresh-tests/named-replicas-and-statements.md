# A fresh test of the last fixes

Tested on real processes: ca6ebdc9, then 15d2d2a2, then 10c127de. Rows marked * ran on 10c127de. The Python binding was a debug build of ca6ebdc9.

| Fixes | What was tried | Result |
|---|---|---|
| latch-2 | Its script and its control | Held |
| latch-2 | Fourteen commands that change keys, replicas or controls named two replicas of 447d41e out of three | Held: none split the chain |
| latch-2 | All were upgraded, a command was refused, most went back to 447d41e, and an order named those | finale-1 |
| finale-1 * | Its script with five replicas and with three | Held |
| finale-1 * | On an upgraded network a minority was named, running and dead, for controls, a new TLS authority, new keys and removals | Held. Naming half or more is refused, so also one of two |
| latch-2 * | Two named replicas of 447d41e were removed from five while they ran | finale-2 |
| latch-2 * | The same after the two were stopped, and after they were upgraded | Held |
| latch-1 | A named follower of 447d41e had its keys replaced | Held |
| ferry-2 *, anvil-1 | Their scripts, in which every replica reboots with a date that has jumped by three days | Held |
| anvil-4 | Its script, and an empty replica in the rejoin gate while both sources had damaged checkpoints | Held: it asked 8 times, and rejoined in 8 s |
| tests-6 * | The program's file was replaced by that of 71001ba, and two resumes followed | Held |
| grocer-1 | Its script with one gateway and with one of two down, and a right, wrong and empty piped passphrase for payments, reads and a payout, and a change of passphrase | Held |
| grocer-2 | Its script with two gateways at 4 kB/s, and statements while one gateway hid a note, denied it or was silent, also eight at once over HTTP | Held |
| grocer-3 | Its script, and 24 random races of two devices over one failed link with three keys | Held: no link was paid twice. The script still exits with 1 for the part that the fix's page leaves |
| counter-2 | 38 payroll rows with rates, dates and slashes, beside a77e1c74 | Held. Memos such as `3/F rent`, `10%/yr` and `12 MAY/JUNE` now need quotation marks. `12,50 €/m²` and `12,50/8h` still pass as 12 with a memo |

Not tried: the pool's fixes, the parts of latch-1 and ferry-2 that the README lists as open, anvil-2 (its script needs over five minutes), grocer-3 with a file of 71001ba, and emptying the disks as finale-2's alarm says.
