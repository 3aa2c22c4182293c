# starved-1: on a busy machine, a gateway did not serve for 6.9 s

**Open. There was no time to trace it.** The short independent check [found it once](../fast-ci.md), while other tests shared its cores.

The check was not run again on starved cores, so there is no test. In [blackout-1's runs](blackout-1-wallet-misses-the-gaps-between-outages.md), a network that shared one core with 12 busy loops took as long to restart, with no timer at fault. That may be all that this was.
