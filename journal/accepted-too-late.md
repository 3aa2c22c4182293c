# "Accepted", with no time left

## The problem

[A short surge](overtaken-payments.md) in which every phone left at "accepted" lost none of 206,789 payments. At full length, on ab0a11c at `--scale 0.3` with a gateway and a
dispatcher killed, it lost **6,533 of 388,463**. The losses began before the first kill, so no fault caused them.

The short run had hidden the case. A phone that is offline until its first payment's deadline comes back to a second tap that has seconds left. In the short run the queue was gone by then.
At full length it is still a minute long. The gateway keeps such a job, since the pool may grow, and quotes the wait. The wallet passed that on as "accepted", which tells an app that it may go offline.
With `give_up_s = 15` the same happened to first taps: 118,625 of 396,502 heard "accepted" and did not commit.

We had known of this and listed it as a limit, without ever counting it. This run shows it in two minutes. Every tap that went unpaid in it came within 30 s of its payer's last one:

```sh
tally bench workloads/surge.toml --out run --offline-when-accepted --scale 0.15 --set wallets=120000 --scale-time 0.25 --until 80 --set give_up_s=30
```

## The options

| Option | Verdict |
|---|---|
| The gateway refuses the job | Fails payments that a growing pool would have made. Not built |
| The gateway keeps the call open and says nothing | A phone that could prove for itself would not learn the wait, and a user would see no estimate. Not built |
| **The wallet says "accepted" only if the quoted wait and a quarter more end before the deadline** | Otherwise it reports the wait and stays for the outcome. Nothing changes on the wire. Built |

The benchmark had sent a phone offline at the gateway's answer. It now does so at the wallet's event, which is what an app sees. So its count of "accepted" has changed meaning, and
the two rows below differ in both.

| That command, one run each beside builds | Heard "accepted" | Of those, never committed | Taps unpaid |
|---|---|---|---|
| ab0a11c | 50,826 | 1,089 | 1.68% |
| 703f23e | 49,428 | **33** | 1.43% |

At full length, one run each:

| Never committed, of those that heard "accepted" | ab0a11c | 703f23e |
|---|---|---|
| Phones leave, and a gateway and a dispatcher are killed | 6,533 of 388,463 | **304** of 377,654 |
| `give_up_s = 15` | 118,625 of 396,502 | **391** of 168,696 |

In the first row every unpaid tap of 703f23e was a phone's second within 120 s. Its audits failed on 1 and 2 late outcomes, of impatient phones that can prove, and the second run was invalid, with the generator late in 8 seconds.

The change pays few more taps. It stops the app from being told that it may leave. We did not examine the 33, and guess that their waits ran more than a quarter over the quote. We tried no other margin.
Wallets of 447d41e still pass the gateway's word on as it comes.
