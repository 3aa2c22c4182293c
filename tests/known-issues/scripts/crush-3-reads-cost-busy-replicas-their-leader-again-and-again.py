"""Replicas that are short of cores lose their leader again and again, and payments stay late
after the load falls.

The three replicas share a quarter of a core. Needs root and 6 cores. --control leaves out the 18
s of overload."""

from labs.common import CONTROL
from labs.crush_net import CORES, EVENING, main

LEFT, CALM = 0.25, 500
PEAK = CALM if CONTROL else 4000


def case(net):
    net.init(wallets=300_000, provers=2).start(replica=CORES[:1], rest=CORES[1:4]).ready()
    loop = net.slow_core(CORES[0], LEFT)
    rate = f"[[0, {CALM}], [4, {CALM}], [4.1, {PEAK}], [22, {PEAK}], [22.1, {CALM}], [45, {CALM}]]"
    net.bench(CORES[3:6], "--pace-ms=4", "--shards=3", wallets=300_000, rate=rate, **EVENING)
    net.watch()
    net.at(46)
    loop.kill()
    net.results()
    net.table(
        3,
        45,
        receipts=("gateway", "transactions_receipted_total"),
        batched=("gateway", "transactions_folded_total"),
        committed=("replica-0", "transactions_committed_total"),
        rejected=("replica-0", "transactions_rejected_total"),
        blocks=("replica-0", "height"),
        replica_reads=("replica", "reads_served_total"),
        term=("replica-0", "term", "now"),
        jobs_held=("gateway", "gateway_jobs", "now"),
        shed=("gateway", "gateway_calls_shed.*"),
    )
    late, elections = net.late_share(32, 40), net.rate("replica-0", "term", 0, 45) * 45
    return late > 0.05, (
        f"of the taps made 10 to 18 s after the load fell to {CALM} a second, {late:.0%} had "
        f"no receipt "
        f"within 5 s; there were {elections:.0f} elections in 45 s"
    )


main(case, cores=6)
