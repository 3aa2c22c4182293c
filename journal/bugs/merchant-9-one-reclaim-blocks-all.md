# Under `serve`, one waiting reclaim hung all others

Found by a model that tested a merchant's tools. It did so even after its caller had hung up.

Its cause, fix, test and cost are those of [wallet-5](wallet-5-claim-waits-for-a-reclaim.md).
