"""Four payrolls make large blocks. Gateways give up on a block that is still arriving, and ask
for it again.

Each replica can send 5 MB/s, of which calm takes a twentieth. A build that keeps its feeds is
calm after about 14 s. Needs root, tc and nft. --control leaves out the payrolls."""

from labs.common import CONTROL
from labs.crush_net import CORES, main


def case(net):
    net.init(wallets=100_000, provers=2, gateways=4).shape(replica=5).start().ready()
    payrolls = [[4, 30 + n, 20_000, 0.1] for n in range(4)] * (not CONTROL)
    net.bench(
        CORES,
        "--pace-ms=4",
        rate="[[0, 100], [30, 100]]",
        claim="[]",
        rtt_ms="[50, 200]",
        give_up_s=20,
        listening=50,
        bursts=payrolls,
    )
    net.watch()
    net.watch_links()
    net.at(31)
    net.unshape()
    net.results()
    net.table(
        2,
        30,
        receipts=("gateway", "transactions_receipted_total"),
        replicas_height=("replica-0", "height", "now"),
        **{f"gateway_{n}": (f"gateway-{n}", "height", "now") for n in range(4)},
        **{f"link_{n}_MB": (f"link-replica-{n}", "mb") for n in range(3)},
        rejected=("replica-0", "transactions_rejected_total"),
    )
    late = net.late_share(14, 24)
    return late > 0.05, (
        f"of the taps made 10 to 20 s after the payrolls' time, {late:.0%} had no receipt "
        f"within 5 s; "
        f"the replicas sent {net.rate('link', 'mb', 0, 30) * 30:.0f} MB in 30 s"
    )


main(case, cores=3)
