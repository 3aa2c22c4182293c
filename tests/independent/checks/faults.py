"""What the injected faults excuse, on the client's monotonic clock."""

import math
from collections import Counter, defaultdict
from dataclasses import replace
from itertools import pairwise

from checks.decoded import Decoded
from protocol.charters import Charter
from record import Fault, Record

Period = tuple[float, float]
SETTLING_SECONDS = 5
UNWELL = ("unwell", "restart")


class Faults:
    def __init__(
        self,
        nodes: dict[str, str],
        charters: list[tuple[float, Charter]],
        record: Record,
        exchanges: list[Decoded],
    ) -> None:
        self.unix_at_zero = zero = record.clocks[0].unix_at_zero
        self._nodes = nodes
        self._charters = charters
        answered = defaultdict(list)
        for each in exchanges:
            if each.height is not None:
                answered[each.exchange.server].append(each.exchange.ended)

        self._faults: list[Fault] = []
        self.slowest_restart = 0.0
        for fault in record.faults:
            for node in fault.nodes:
                start, end = fault.start - zero, fault.end - zero
                # A replica has a ledger to load and a gate to pass, so it is well once it serves.
                if fault.effect == "restart" and role(node) == "replica":
                    serves = min((at for at in answered[node] if at > end), default=end)
                    self.slowest_restart, end = max(self.slowest_restart, serves - end), serves
                self._faults.append(replace(fault, start=start, end=end, nodes=[node]))
        self._enough_well_with = {
            node: self.enough_well(node) for node in nodes if role(node) == "gateway"
        }

    def _hit(self, start: float, end: float, *effects: str) -> set[str]:
        return {
            fault.nodes[0]
            for fault in self._faults
            if fault.effect in effects and fault.start <= end and start <= fault.end
        }

    def calm(self, start: float, end: float) -> bool:
        return not self._hit(start - SETTLING_SECONDS, end, *UNWELL)

    def can_serve(self, gateway: str, start: float, end: float) -> bool:
        """Whether this gateway and enough other nodes were well, and had been for a while."""
        periods = self._enough_well_with[gateway]
        return any(since <= start - SETTLING_SECONDS and end <= to for since, to in periods)

    def gateways_hit(self, start: float, end: float) -> set[str]:
        return {node for node in self._hit(start, end, *UNWELL) if role(node) == "gateway"}

    def killed_at(self, node: str, after: float) -> float:
        kills = (each for each in self._faults if each.effect == "restart" and each.nodes == [node])
        return min((each.start for each in kills if each.start >= after), default=math.inf)

    def gateways_back(self, start: float, end: float) -> float:
        """When the last of those was well again."""
        hit = (each for each in self._faults if each.start <= end and start <= each.end)
        ends = (x.end for x in hit if x.effect in UNWELL and role(x.nodes[0]) == "gateway")
        return max(ends, default=-math.inf)

    def spare_a_standby(self, gateways: set[str]) -> bool:
        """Whether these are at most one gateway, or of one zone, and not all that there are."""
        zones = {self._nodes[node] or node for node in gateways}
        all_zones = {zone or node for node, zone in self._nodes.items() if role(node) == "gateway"}
        if len(gateways) == 1:
            return sum(role(node) == "gateway" for node in self._nodes) > 1
        return len(zones) <= 1 and zones != all_zones

    def _voters(self, at: float) -> list[set[str]]:
        """The replicas then, and those that may still vote while some are leaving."""
        _, charter = [self._charters[0], *(each for each in self._charters if each[0] <= at)][-1]
        members = {member.name for member in charter.replicas}
        return [members, members | {member.name for member in charter.leaving}]

    def most_clocks_wrong(self, start: float, end: float) -> bool:
        wrong = self._hit(start, end, "clock")
        return any(2 * len(wrong & voters) > len(voters) for voters in self._voters(start))

    def may_leap(self, start: float, end: float) -> bool:
        """Only a leader that has just restarted can fail to measure the time since a block."""
        return bool(self._hit(start, end, "restart"))

    def enough_well(self, gateway: str = "") -> list[Period]:
        """When most replicas, a dispatcher, a prover and this gateway, or any, had no fault."""
        edges = {edge for fault in self._faults for edge in (fault.start, fault.end)}
        edges |= {at for at, _ in self._charters[1:]}
        periods: list[Period] = []
        for start, end in pairwise([-math.inf, *sorted(edges), math.inf]):
            middle = (start + end) / 2
            unwell = self._hit(middle, middle, *UNWELL)
            well = Counter(role(node) for node in self._nodes if node not in unwell)
            others = all(well[each] for each in ("gateway", "dispatcher", "prover"))
            most = all(2 * len(voters - unwell) > len(voters) for voters in self._voters(middle))
            if others and gateway not in unwell and most:
                periods.append(
                    (periods.pop()[0] if periods and periods[-1][1] == start else start, end)
                )
        return periods


def role(node: str) -> str:
    return node.split("-")[0]
