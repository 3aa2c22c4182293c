"""check-2: after a 10 s pause of the provers, gateways send the same batches again and again.

The load is steady, and takes about half of the leader's link. Needs root, tc and nft. --control
pauses nothing."""

import signal

from labs.common import CONTROL, MissedError
from labs.crush_net import CORES, EVENING, main

LINK = 4.8


def case(net):
    net.init(wallets=100_000, provers=2).shape(replica=LINK).start(rest=CORES[:-1]).ready()
    net.bench(CORES[-1:], "--pace-ms=4", rate="[[0, 1000], [45, 1000]]", **EVENING)
    net.watch()
    net.watch_links()
    if not CONTROL:
        net.at(6)
        net.signal(signal.SIGSTOP, *net.all("prover"))
        net.at(16)
        net.signal(signal.SIGCONT, *net.all("prover"))
    net.at(46)
    net.unshape()
    net.results()
    net.table(
        3,
        45,
        receipts=("gateway", "transactions_receipted_total"),
        batched=("gateway", "transactions_folded_total"),
        committed=("replica-0", "transactions_committed_total"),
        rejected=("replica-0", "transactions_rejected_total"),
        blocks=("replica-0", "height"),
        **{f"link_{n}_MB": (f"link-replica-{n}", "mb") for n in range(3)},
        term=("replica-0", "term", "now"),
        jobs_held=("gateway", "gateway_jobs", "now"),
        shedding=("gateway", "gateway_shedding", "now"),
    )
    calm = max(net.rate(f"link-{it}", "mb", 3, 6) for it in net.all("replica")) / LINK
    if calm > 0.6:
        raise MissedError(f"the calm load takes {calm:.0%} of a link")
    batched = net.rate("gateway", "transactions_folded_total", 16, 46) * 30
    ordered = net.rate("replica-0", "transactions_(committed|rejected)_total", 16, 46) * 30
    late = net.late_share(31, 41)
    return late > 0.05, (
        f"of the taps made 15 to 25 s after the provers were well, {late:.0%} had no receipt "
        f"within 5 s; "
        f"the gateways batched {batched:.0f} transactions and the log got {ordered:.0f}; "
        f"calm took {calm:.0%} of the busiest link"
    )


main(case, cores=3)
