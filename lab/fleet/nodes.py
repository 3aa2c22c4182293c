"""What each node of a run did in a span, and why the slowest were slow."""

import math
from collections.abc import Callable, Iterable
from dataclasses import dataclass

import waits
from spans import Span
from traffic import role_of

# How far from its role's median a node must be for that to explain a longer wait.
MORE_WORK = 1.25
MORE_CPU = 1.5
MORE_STOLEN_SHARE = 0.1
RECEIPT = "receipt_seconds"
# The parts of a call's way from a gateway's door to its receipt.
GATEWAY_PHASES = {
    "the pool": "gateway_proof_seconds",
    "a batch": 'stage_seconds{stage="batch"}',
    "the block": 'stage_seconds{stage="commit"}',
}


@dataclass(frozen=True)
class Node:
    """Its figures are rates. Those of `machine` are of the whole machine, which it may share."""

    name: str
    cores: dict[str, float]
    metrics: dict[str, float]
    machine: dict[str, float]
    # The cores that its machine spent on other things than the run's nodes.
    other_cores: float
    seconds_down: int

    @property
    def role(self) -> str:
        return role_of(self.name)

    @property
    def cpu(self) -> float:
        return cpu_of(self.cores)

    @property
    def machine_cores(self) -> float:
        return self.machine["busy"] + self.machine["idle"] + self.machine["stolen"]

    @property
    def stolen_share(self) -> float:
        return self.machine["stolen"] / self.machine_cores

    @property
    def receipts(self) -> float:
        return self.metrics.get(f"{RECEIPT}_count", 0)

    def mean_ms(self, histogram: str) -> float:
        return waits.mean(self.metrics, histogram) or 0


def cpu_of(cores: dict[str, float]) -> float:
    return cores.get("own", 0) + cores.get("kernel", 0)


def on_machine(span: Span) -> list[Node]:
    by_node, machine = span.cores_by_node(), span.rates("machine")
    other = max(0, machine["busy"] - sum(map(cpu_of, by_node.values())))
    return [
        Node(name, cores, span.rates("metrics", name), machine, other, span.seconds_down(name))
        for name, cores in by_node.items()
    ]


def ranked(values: Iterable[float], share: float) -> float:
    """The value that `share` of them do not pass."""
    rising = sorted(values)
    return rising[max(0, math.ceil(share * len(rising)) - 1)]


def slowest_tenth(gateways: list[Node]) -> list[Node]:
    """By their mean waits. One that gave no receipt is the slowest."""
    order = sorted(gateways, key=lambda it: -(it.mean_ms(RECEIPT) or math.inf))
    return order[: math.ceil(len(order) / 10)]


def why_slow(gateway: Node, gateways: list[Node]) -> str:
    def median(of: Callable[[Node], float]) -> float:
        return ranked(map(of, gateways), 0.5)

    def cpu_a_receipt(node: Node) -> float:
        return node.cpu / node.receipts if node.receipts else 0

    if gateway.seconds_down:
        return f"A fault: it was not ready for {gateway.seconds_down} s"
    if not gateway.receipts:
        return "It gave no receipt"
    if gateway.stolen_share > median(lambda it: it.stolen_share) + MORE_STOLEN_SHARE:
        return f"A slower machine: its host withheld {gateway.stolen_share:.0%} of its cores"
    if gateway.receipts > MORE_WORK * (usual := median(lambda it: it.receipts)) > 0:
        return f"More work: {gateway.receipts / usual:.1f} times the median's receipts"
    if cpu_a_receipt(gateway) > MORE_CPU * (usual := median(cpu_a_receipt)) > 0:
        return f"A slower machine: {cpu_a_receipt(gateway) / usual:.1f} times the CPU a receipt"
    longer = {
        phase: gateway.mean_ms(name) - ranked((it.mean_ms(name) for it in gateways), 0.5)
        for phase, name in GATEWAY_PHASES.items()
    }
    phase = max(longer, key=lambda it: longer[it])
    return f"Waiting for {phase}: {longer[phase]:.0f} ms longer than the median"
