# juniper-4: the clock leapt past accepted payments when the gateways reconnected seconds late

**This is open. No fix was built, for lack of time to test one.**

## Found by

A model that tested the fixes for `accepted`. It is what [caveat-20](caveat-20-accepted-payment-is-dropped-by-a-reboot-of-seconds.md)'s fix left.

## How it showed

38 payments with ten minutes to live were accepted, and every replica's machine restarted. The gateways kept running, and their links came back 3 s after the replicas served. The clock leapt, and all 38 expired. With the links up, it moved 8 s and all committed.

## Cause

By reading: `Clocks::outage` gives gateways `READING_LIFE` after the election to call, and then leaps though it has heard from none. Only the leader's own callers count.

## Options

- A longer wait, such as `RESTART`, only moves the bound, and delays the first block by as much after every power cut that took the gateways too.
- Waiting until the gateways have called, with or without a measure, costs little, since no payment arrives before then. But a gateway with no measure does not reach `Clocks` today, and the wait needs a bound for gateways that never return.

## Test

The case among the known issues.
