# A fresh test of the fixes to wallets, payrolls and a shop's books

A model that wrote none of the fixes read them, and tried to break them in ways that their own scripts do not.

Tested on real processes at 383bed7b and 062b8f39, whose wallets are the same. The Python package was built from 062b8f39.

| Fixes | What was tried | Result |
|---|---|---|
| clerk-1, clerk-2, merchant-17 | A row that had given up was cancelled by command, through `serve` and with no network, then moved, and run from a second device, also after its old key had paid another | Held |
| clerk-2, merchant-17, client-7 | The cancel of such a row was in lost blocks, and the device that made it, or one that had only read it, came online before another ran the changed file | Held |
| phone-4 | 71001ba cancelled a row, the file was upgraded with and without a passphrase, and a second device ran the changed file | Held. If 71001ba's cancel was still `unknown` at the upgrade, the moved row is paid, as the fix's entry says |
| clerk-4 | Eight files of 71001ba, four with a passphrase, were first opened by a `cancel` of their unsent row | Held |
| clerk-6 | A row that had given up was cancelled after another device had paid its key otherwise | Held |
| clerk-5, merchant-11 | `watch` had 600 notes on a link of 30 kB/s beside three payments at a time. Commands also ran beside it with a full pipe, a frozen account, and the pool, gateways or ledger down | Held |
| merchant-17, clerk-2, wallet-1 | Five accounts of two devices ran 354 payrolls and cancelled rows at random, while commands, gateways and the prover were killed. Each row was counted at its payee | Held |
| clerk-3, merchant-19, merchant-24 | About 45 odd files: open quotes, mixed currencies, and numbers before text in several scripts | counter-2 |
| wallet-4 | In an upgraded file, each of 21 changed pages was put back alone, and 60 bits were flipped | counter-1 |
| wallet-4, wallet-11 | Files of 447d41e and 71001ba with payrolls, reclaims and failures were upgraded before and after a loss of blocks, also with a passphrase, and compared with a restored wallet | Held |
| wallet-11 | A file that 447d41e had synced past a void and a new try got a passphrase, and repeated the key in a batch with `again` | Held |
| wallet-1, wallet-2 | A new try waited in `serve` on a dead link while another device cancelled. Payments, batches and cancels of a key paid elsewhere went through `serve` with no network | Held |
| wallet-8 | Two devices paid at the same moment under keys that differed in ß, a final sigma, a dotted I, a composed accent or a no-break space | Held |
| merchant-2, client-11 | A payroll that 71001ba had paid was shifted and shortened on a restored wallet, and run under near spellings of its name | Held |
| client-3 | The last of 70,000 rows was cancelled on another device during a run with `--again` | Held |
| merchant-12 | A payroll of 3,000 rows ran while another device's `serve` paid under `order:n` | Held |
| wallet-13, wallet-6 | Three lists of 1,200 and a single payment overlapped on too little money. A list was repeated and extended after a cancel in an outage | Held |
| wallet-3 | After a cut-off rotation and one on another device, the first tried to pay, cancel and run a payroll | Held |
| client-8, client-12 | `restore` was killed at 12 moments. A keyless `pay` was killed as its receipt came, ten times | Held |
| client-6, wallet-15, client-7 | A claim, a reclaim and a void were lost, and the wallets then ran only `serve`, two of them on files of 71001ba | The money was right. counter-3 |
| wallet-10 | A lost rotation's address was paid, and read on the rotating and a restored device | Held |
| merchant-23, merchant-18 | A reusable link was cut at every place. A `serve` whose date was two hours behind was given a request that had expired while it ran | Held |
| client-14 | Two servers of one account raced with `--on-device` and no prover | Held |
| wallet-9 | A reclaim window of 40 minutes was asked for through `serve` | Held |
| merchant-1, merchant-15, client-15, merchant-5 | Blocks with a payment, two refunds and a post that had been answered 500 were lost. Another device then took the refund's part, and old cursors were used | Held |
| merchant-10, merchant-6 | About 160 altered or huge cursors, and one of 71001ba. Pages of seven were read while 60 payments were made | Held |
| merchant-21, reports-8, merchant-22, reports-9, client-9 | 300 memos of control characters were posted while `serve` was killed four times. Then another account took the file's name | Held |
| merchant-7, client-13 | A request was paid while `serve` was down, and read after its expiry with the pool down. An underpayment was read on an upgraded second device | Held |
| merchant-3, merchant-4 | The list was replaced while `notices` was paused, and the old and the new address were paid | Held |
| merchant-14, merchant-16 | A paused `serve` was asked for a receipt that another device had taken back. Receipts from before and after a rotation were verified against each address | Held |
| merchant-8 | Seven ways to write an offset | Held |
| reports-4, merchant-20 | A limit on file size ended `serve` in a batch (by its signal, so not as a failed write), and the batch was repeated. A webhook failed after both output pipes were closed | Held |
| backup-12, wallet-12, merchant-13 | Four commands with every replica paused, `watch --once` with no prover, and five commands through a paused `serve` | Held |
| wallet-5, merchant-9, wallet-14, client-10 | Claims and reclaims ran beside a waiting reclaim, in Python and through `serve`. A listener saw a note taken back. A process pool outlived its killed parent | Held |

Not tried: record-6, record-7 and record-11.
