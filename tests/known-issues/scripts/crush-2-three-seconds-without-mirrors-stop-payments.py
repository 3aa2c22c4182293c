"""region-4: the mirrors pause for 3 s under a steady load, and the network does not come back.

In calm the load takes under half of any replica's link. Needs root, tc and nft. --control pauses
nothing."""

import signal

from labs.common import CONTROL, MissedError
from labs.crush_net import CORES, EVENING, main

LINK = 3


def case(net):
    net.init(wallets=100_000, provers=2, gateways=8, mirrors=2).shape(replica=LINK).start(
        rest=CORES
    ).ready()
    net.bench(
        CORES[-1:],
        "--pace-ms=4",
        rate="[[0, 550], [36, 550]]",
        **{**EVENING, "reads_per_payment": 11},
    )
    net.watch()
    net.watch_links()
    if not CONTROL:
        net.at(7)
        net.signal(signal.SIGSTOP, *net.all("mirror"))
        net.at(10)
        net.signal(signal.SIGCONT, *net.all("mirror"))
    net.at(37)
    net.unshape()
    net.results()
    net.table(
        3,
        36,
        receipts=("gateway", "transactions_receipted_total"),
        batched=("gateway", "transactions_folded_total"),
        rejected=("replica-0", "transactions_rejected_total"),
        blocks=("replica-0", "height"),
        mirror_reads=("mirror", "reads_served_total"),
        replica_reads=("replica", "reads_served_total"),
        **{f"link_{n}_MB": (f"link-replica-{n}", "mb") for n in range(3)},
        term=("replica-0", "term", "now"),
        reads_held=("gateway", "gateway_reads", "now"),
        shed=("gateway", "gateway_calls_shed.*"),
    )
    calm = max(net.rate(f"link-{it}", "mb", 3, 6) for it in net.all("replica")) / LINK
    if calm > 0.6:
        raise MissedError(f"the calm load takes {calm:.0%} of a link")
    late = net.late_share(20, 31)
    return late > 0.05, (
        f"of the taps made 10 to 21 s after the mirrors ran again, {late:.0%} had no receipt "
        f"within 5 s; "
        f"blocks came at {net.rate('replica-0', 'height', 20, 36):.1f} a second; calm took "
        f"{calm:.0%} of the busiest link"
    )


main(case, cores=4)
