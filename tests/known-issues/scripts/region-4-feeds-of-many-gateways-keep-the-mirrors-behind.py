"""The mirrors of 32 gateways pause for 3 s. The gateways' feeds and reads turn to the replicas,
whose links cannot carry them. It needs root, tc and nft. `--control` pauses nothing."""

import signal

from labs.common import CONTROL, came_about
from labs.crush_net import CORES, EVENING, main

LINK = 3.6


def case(net):
    net.init(wallets=100_000, provers=2, gateways=32, mirrors=2).shape(replica=LINK)
    net.start(rest=CORES[:-2]).ready()
    load = {**EVENING, "reads_per_payment": 11}
    net.bench(CORES[-2:], "--pace-ms=4", "--shards=2", rate="[[0, 300], [36, 300]]", **load)
    net.watch_links()
    if not CONTROL:
        net.at(7)
        net.signal(signal.SIGSTOP, *net.all("mirror"))
        net.at(10)
        net.signal(signal.SIGCONT, *net.all("mirror"))
    net.at(37)
    net.unshape()
    net.results()
    calm, later = (
        max(net.rate(f"link-{it}", "mb", *span) for it in net.all("replica")) / LINK
        for span in [(3, 6), (20, 31)]
    )
    came_about(calm < 0.8, f"the calm load takes {calm:.0%} of a link")
    came_about(net.late_share(0, 2) < 0.01, "the machine cannot carry the calm load")
    late = net.late_share(20, 31)
    return late > 0.05, (
        f"of the taps made 10 to 21 s after the mirrors ran again, {late:.0%} had no receipt "
        f"within 5 s; the busiest link went from {calm:.0%} full to {later:.0%}"
    )


main(case, cores=6)
