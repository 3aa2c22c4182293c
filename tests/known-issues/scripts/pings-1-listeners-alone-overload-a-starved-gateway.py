"""The gateways have a tenth of a core, which is enough for the payments and not for the pings of
phones that expect money. It needs root and 6 cores. `--control` has no listeners."""

from labs.common import CONTROL
from labs.crush_net import CORES, EVENING, main


def case(net):
    net.init(wallets=50_000, provers=2).start(gateway=CORES[:1], rest=CORES[1:3]).ready()
    load = dict(EVENING, wallets=50_000, cold_share=1, listening=0 if CONTROL else 10_000)
    net.bench(CORES[3:6], "--pace-ms=4", lead=30, rate="[[0, 20], [45, 20]]", **load)
    net.at(3)
    loop = net.slow_core(CORES[0], 0.1)
    net.at(46)
    loop.kill()
    net.results()
    late = net.late_share(25, 40)
    return late > 0.05, f"22 to 37 s later, {late:.0%} of the taps had no receipt within 5 s"


main(case, cores=6)
