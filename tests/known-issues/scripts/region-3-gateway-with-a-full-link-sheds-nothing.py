"""For 20 s phones ask more of the gateways than their links carry. It needs root, tc and nft.
`--control` keeps to the calm load."""

from labs.common import CONTROL, came_about
from labs.crush_net import CORES, EVENING, main

LINK, CALM = 0.5, 50
PEAK = CALM if CONTROL else 400


def case(net):
    net.init(wallets=100_000, provers=2).shape(gateway=LINK).start(rest=CORES[:-2]).ready()
    rate = f"[[0, {CALM}], [6, {CALM}], [6.1, {PEAK}], [26, {PEAK}], [26.1, {CALM}], [40, {CALM}]]"
    net.bench(CORES[-2:], "--pace-ms=4", rate=rate, cold_share=0.5, **EVENING)
    net.watch()
    net.watch_links()
    net.at(41)
    net.unshape()
    net.results()
    calm, peak = (
        max(net.rate(f"link-{it}", "mb", *span) for it in net.all("gateway")) / LINK
        for span in [(3, 6), (16, 26)]
    )
    came_about(
        calm < 0.7 and (CONTROL or peak > 0.9),
        f"the loads took {calm:.0%} and {peak:.0%} of a link",
    )
    shed, late = net.rate("gateway", "gateway_calls_shed.*", 16, 26), net.late_share(16, 26)
    after = net.late_share(31, 39)
    return (late > 0.05 and shed < 1) or late > 0.9 or after > 0.05, (
        f"with {peak:.0%} of a link in use, {late:.0%} of the taps had no receipt within 5 s, and "
        f"the gateways shed {shed:.0f} calls a second; 5 to 13 s after the fall, "
        f"{after:.0%} had none"
    )


main(case, cores=4)
