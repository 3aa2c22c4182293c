"""Each machine gets a snapshot and then this release, and the store moves in the same restart.
A payment commits, and every machine is rolled back, to its disk and to the program of 0.5.0.

With --control the snapshots hold this release. TALLY_0_5 must name release 0.5.0."""

import os

from labs.caveat_net import NEW, main
from labs.common import CONTROL
from labs.moves import pays_twice

main(lambda net: pays_twice(net, NEW if CONTROL else os.environ["TALLY_0_5"]))
