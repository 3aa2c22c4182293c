# A reclaim never answered on a busy till

Found by a model that tested the apps and tills. While customers paid ten times a second, some note was always due.

Its cause, fix, test and cost are those of [wallet-5](wallet-5-claim-waits-for-a-reclaim.md).
