"""The three networks of journal/independent-check-5.md."""

from dataclasses import dataclass, replace
from typing import Self

ZONES = "abc"
FEWEST_WALLETS = 600_000
"""The workload names wallets up to 500,999."""
MIB = 1 << 20
SMALL_DISKS = f"""
[settings]
retained_log_bytes = {64 * MIB}

[settings.store]
location = "object-store"
local_bytes = {128 * MIB}
"""
PEAK_DISKS = f"""
[settings.store]
location = "object-store"
local_bytes = {1024 * MIB}
"""


@dataclass(frozen=True)
class Shape:
    """Times are seconds from the start of the load."""

    replicas: int
    is_upgraded: bool = False
    """It starts on the old program, with no zones named, and its replicas then change."""
    replica_settings: str = ""
    gateways_in_a_zone: int = 2
    provers_in_a_zone: int = 330
    wallets: int = FEWEST_WALLETS
    scale: float = 0.3
    seed: int = 1713
    first_fault: int = 65
    machines_fail_from: int | None = 436
    """Before that, only processes do. None mixes the two."""
    last_fault: int = 699
    small_packets: tuple[int, int] = 175, 320

    @property
    def names_zones(self) -> bool:
        return not self.is_upgraded

    def at_scale(self, scale: float) -> Self:
        share = scale / self.scale
        provers = max(round(self.provers_in_a_zone * share), 1)
        wallets = max(round(self.wallets * share), FEWEST_WALLETS)
        return replace(self, scale=scale, provers_in_a_zone=provers, wallets=wallets)


SHAPES = {
    "five": Shape(replicas=5),
    "changing": Shape(replicas=3, is_upgraded=True, replica_settings=SMALL_DISKS),
    "peak": Shape(
        replicas=3,
        replica_settings=PEAK_DISKS,
        gateways_in_a_zone=1,
        provers_in_a_zone=500,
        wallets=3_000_000,
        scale=1,
        seed=2718,
        first_fault=35,
        machines_fail_from=None,
        last_fault=583,
        small_packets=(178, 343),
    ),
}
