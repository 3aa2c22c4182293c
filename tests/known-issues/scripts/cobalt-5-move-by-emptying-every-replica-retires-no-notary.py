"""The store moves, and each replica in turn gets a snapshot and starts empty at the new place.
A payment commits, and every machine is rolled back. With --control the replicas keep their data."""

from labs.caveat_net import NEW, main
from labs.common import CONTROL
from labs.moves import pays_twice

main(lambda net: pays_twice(net, NEW, empties=not CONTROL))
