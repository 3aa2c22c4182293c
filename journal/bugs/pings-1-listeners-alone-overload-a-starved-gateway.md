# pings-1: an overload of listeners' pings does not end

**Open. There was no time to try a fix.** A model found it as it ran [500,000 listeners on many machines](../failures-in-three-zones.md).

**How it shows on one machine.** Two gateways are left a tenth of a core, under 20 cold taps a second and 10,000 listeners. In one run, every tap made 22 to 37 s later had no receipt within 5 s. With no listeners, none was late.

**Likely cause.** A door answers every ping, and no lane sheds them. A listener whose ping is late dials again, which costs far more than the ping did. We did not trace that.

**To try.** While cores are short, a gateway could end listeners' spare connections, as it does when its port is full, and tell them to stay away.

**Test.** Its case is expected to fail. CI leaves it out, since it takes six cores for 100 s.
