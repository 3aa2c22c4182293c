# region-3: a gateway whose link is full sheds nothing

**Open. There was no time to try a fix.** A model found it as it [filled gateways' links](../full-links.md#what-is-left).

Lanes shed only when cores, the pool or the log seem short. A full link delays replies outside the gateway, where it sees no queue, so what it sheds does not relieve the link.

Its case shapes two gateways' links to 0.5 MB/s. CI leaves it out, since it is long.

The case first asked that nothing be shed. In a run in which every tap was late, the gateways shed 277 calls a second, and it said that the product was right. It now asks what users see: whether nearly every tap is late, or over 5% after the fall.
In one run, all were late in the overload, and 87% of those made 5 to 13 s after it. With the calm load, none was.
