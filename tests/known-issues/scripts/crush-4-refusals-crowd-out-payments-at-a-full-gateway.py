"""record-10: gateways spend their core on refusals, whose callers come back, long after the load
has fallen.

Both gateways share a quarter of a core, which carries about 3,000 transactions a second, or
1,700 taps. Needs root and 6 cores. --control leaves out the 18 s of overload."""

from labs.common import CONTROL
from labs.crush_net import CORES, EVENING, main

LEFT, CALM = 0.25, 550
PEAK = CALM if CONTROL else 4500


def case(net):
    net.init(wallets=300_000, provers=2).start(gateway=CORES[:1], rest=CORES[1:3]).ready()
    loop = net.slow_core(CORES[0], LEFT)
    rate = f"[[0, {CALM}], [4, {CALM}], [4.1, {PEAK}], [22, {PEAK}], [22.1, {CALM}], [51, {CALM}]]"
    net.bench(
        CORES[3:6],
        "--pace-ms=4",
        "--shards=3",
        wallets=300_000,
        rate=rate,
        cold_share=0.1,
        **EVENING,
    )
    net.watch()
    net.at(52)
    loop.kill()
    net.results()
    shed = {
        f"shed_{it}": ("gateway", f'gateway_calls_shed_total.kind="{it}".')
        for it in ("payments", "retries", "outcomes", "reads")
    }
    net.table(
        3,
        51,
        committed=("replica-0", "transactions_committed_total"),
        refusals=("gateway", "refusals_total.*"),
        **shed,
        failed_handshakes=("gateway", "connections_refused_total"),
    )
    late = net.late_share(32, 46)
    committed, refused = (
        net.rate(*it, 32, 46)
        for it in [("replica-0", "transactions_committed_total"), ("gateway", "refusals_total.*")]
    )
    return late > 0.05, (
        f"of the taps made 10 to 24 s after the load fell to {CALM} a second, {late:.0%} had "
        f"no receipt within 5 s; "
        f"{committed:.0f} transactions a second committed then, and {refused:.0f} calls a "
        f"second were refused"
    )


main(case, cores=6)
