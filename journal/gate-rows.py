"""One row of gate.md's table, on processes. It needs root and four cores.

    TALLY=tally gate-rows.py SHARE_OF_A_CORE COLD_SHARE DEADLINE_S LIMIT MULTIPLE

A MULTIPLE of 0 ramps up to LIMIT, and prints the limit that it finds. BENCH names another release's
generator, and so its wallets."""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests/known-issues"))
from labs.crush_net import CORES, EVENING, Net, main  # noqa: E402

LEFT, COLD, DEADLINE, LIMIT, MULTIPLE = map(float, sys.argv[1:6])
RISE, FALL, END, NEVER = 4, 24, 42, 99_999
WALLETS = 200_000


def case(net: Net) -> tuple[bool, str]:
    net.program = {"bench": os.environ.get("BENCH", os.environ["TALLY"])}
    net.init(wallets=WALLETS, provers=2).start(gateway=CORES[:1], rest=CORES[1:2]).ready()
    loop = net.slow_core(CORES[0], LEFT)
    calm, peak = LIMIT / 2, LIMIT * MULTIPLE
    steps = [[RISE, calm], [RISE + 0.1, peak], [FALL, peak], [FALL + 0.1, calm], [END, calm]]
    rate = [[0, calm], *steps] if MULTIPLE else [[0, LIMIT / END], [END, LIMIT]]
    load = dict(EVENING, wallets=WALLETS, rate=rate, cold_share=COLD, give_up_s=DEADLINE)
    until = f"--until={END + 2}"
    net.bench(CORES[2:], "--pace-ms=4", "--shards=2", until, lead=6, **load)
    net.watch()
    net.at(END + 1)
    loop.kill()
    kinds = ("payments", "retries", "claims", "outcomes", "reads")
    net.table(
        3,
        END,
        **{
            f"{way[:2]}_{it[:3]}": ("gateway", f'gateway_calls_{way}_total.(kind|lane)="{it}".')
            for way in ("served", "shed")
            for it in kinds
        },
        udp_in=("gateway", "datagrams_received_total"),
        sessions=("gateway", "connections", "now"),
        watches=("gateway", "gateway_accounts", "now"),
        unfit=("gateway", "gateway_refusing", "now"),
    )
    taps = [it for it in net.results(patience=200) if it["kind"] == "rate"]
    waits: list[list[int]] = [[] for _ in range(END + 1)]
    paid = [0] * (END + 1)
    for it in taps:
        tapped, receipt = int(it["tap_ms"]), int(it["receipt_ms"] or 10**9)
        waits[min(tapped // 1000, END)].append(min(receipt - tapped, NEVER))
        paid[min(receipt // 1000, END)] += 1
    p50, p99 = ([sorted(it or [0])[int(len(it) * q)] for it in waits[:END]] for q in (0.5, 0.99))
    print(f"paid {paid[:END]}\np50 {p50}\np99 {p99}")
    late = max(int(it["generator_late_ms"] or 0) for it in net.seconds[:END])
    slow = [second for second, it in enumerate(p99) if it >= 1000]
    if not MULTIPLE:
        first = next((it for it in slow if it > 3 and it + 1 in slow), END)
        return False, f"limit {len(waits[first - 1])} p50 {p50[first // 2]} late {late}"
    worst = min(sum(paid[it : it + 10]) / 10 for it in (RISE, RISE + 10))
    calm_s = max(slow, default=0) + 1 - FALL
    after = [it for second in waits[FALL + 5 : END] for it in second]
    watches = max(sum(net.value(it, "gateway_accounts", t) for it in net.all("gateway")) for t in range(END))
    return False, (
        f"paid {worst:.0f} ({worst / LIMIT:.0%}) calm {max(calm_s, 0) if calm_s < END - FALL - 2 else 'never'} "
        f"slow after 5 s {sum(it >= 1000 for it in after) / len(after):.1%} watches {watches:.0f} late {late}"
    )


main(case, cores=4)
