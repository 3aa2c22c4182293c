# crush-7: beside a flood of reads, a short pool made outcomes late

**Open. There was no time to try a fix.** A model that tested overload found it, in 0.5.0.

**How it showed.** At 10,000 taps and 280,000 reads a second, with impatient phones, three provers in four paused for 8 s. In two runs, 804 and 280 wallets learnt their outcomes late.

It also shows on six cores, at 15% of that load with `--pin` giving both gateways one core. One such run, with [crush-4's changes](../refusals.md), had 183 late outcomes. Its generator was late in two seconds, so it was not valid.

**Likely cause.** The two dozen late payments that we read were made just as the provers returned, and committed about a second later. Their wallets learnt that over 5 s afterwards.
Impatient phones then sent 15,000 questions a second, and as many resends, on the connections that all wallets shared. Those take the lane of outcomes, where one connection's calls keep their order for up to 8 s.
That lane has two turns in seven while no job is shed, and the flood of reads takes three. We did not measure the lane's wait.

**To try.** Give the spare turns to outcomes once they have waited a second. A flood of resends would then slow reads, which `a_flood_of_reads_and_resends_on_their_own_connection_delays_no_payment` bounds.

**Since voids go last.** One valid run each on 32 quiet threads, so the difference may be noise. It is not mended.

| | 0.6.0 | 86f39d5e |
|---|---|---|
| Reads that failed, of 280,000 a second: before the pause; in it | 53,000; 156,000 to 193,000 | 29,000; 194,000 to 199,000 |
| Failed reads in all | 4.3 million | 5.4 million |
| Late outcomes, by the clock | 11,697 | 26,319 |
| Payments that were not paid | 0.012% | 0.014% |

Almost nothing expires, so voids play no part. Reads already fail before the pause. The window on reads is new since 0.5.0, and is a suspect for the regression. We ran neither 0.5.0 nor a build without it.

**Test.** Its case needs 32 quiet cores, and CI leaves it out.
