"""The store moves. Each replica in turn gets a snapshot, and starts empty at the new place, where
it runs this release for the first time. A payment commits, and every machine is rolled back.

With --control the replicas keep their data. TALLY_0_5 must name release 0.5.0."""

import os

from labs.caveat_net import main
from labs.common import CONTROL
from labs.moves import pays_twice

main(lambda net: pays_twice(net, os.environ["TALLY_0_5"], empties=not CONTROL))
