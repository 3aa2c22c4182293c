"""The networks that the check can run."""

from dataclasses import dataclass, replace
from typing import Self

ZONES = "abc"
FEWEST_WALLETS = 600_000
"""The workload names wallets up to 500,999."""
SMALL_ERAS = ("--era-size=2048",)
MIB = 1 << 20
SMALL_DISKS = f"""
[settings]
retained_log_bytes = {64 * MIB}

[settings.store]
location = "object-store"
local_bytes = {128 * MIB}
"""
BUSY_CHECKPOINTS = """
[settings]
checkpoint_blocks = 16
late_claim_bytes = 20000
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
    """It starts on the old program."""
    names_zones: bool = True
    plan: str = "everything"
    """Which faults of plan.py it meets."""
    stories: tuple[str, ...] = ()
    """The program's own wallets play these, in place of the Python client."""
    households: int = 100
    one_way_ms: tuple[int, int, int] = 5, 5, 5
    """From a to b, from a to c and from b to c."""
    mirrors_in_a_zone: int = 0
    has_notary: bool = False
    on_disks: tuple[str, ...] = ("replica",)
    """The roles that lose their unsynced writes with their power."""
    replica_settings: str = ""
    init_options: tuple[str, ...] = ()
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

    def at_scale(self, scale: float) -> Self:
        share = scale / self.scale
        provers = max(round(self.provers_in_a_zone * share), 1)
        wallets = max(round(self.wallets * share), FEWEST_WALLETS)
        return replace(self, scale=scale, provers_in_a_zone=provers, wallets=wallets)


REGIONS = Shape(
    replicas=5,
    plan="regions",
    households=20,
    one_way_ms=(15, 35, 25),
    mirrors_in_a_zone=2,
    has_notary=True,
    on_disks=("replica", "gateway", "mirror"),
    provers_in_a_zone=33,
    scale=0.03,
    seed=3141,
    first_fault=25,
    last_fault=500,
)
SHAPES = {
    "five": Shape(replicas=5),
    "changing": Shape(
        replicas=3, is_upgraded=True, names_zones=False, replica_settings=SMALL_DISKS
    ),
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
    "regions": REGIONS,
    "wallets": replace(
        REGIONS,
        stories=("payments", "holds", "policies", "recoveries", "tiers", "pairs"),
        gateways_in_a_zone=1,
        seed=1618,
    ),
    "eras": replace(
        REGIONS,
        replicas=3,
        plan="disks",
        one_way_ms=(5, 5, 5),
        mirrors_in_a_zone=1,
        gateways_in_a_zone=1,
        replica_settings=BUSY_CHECKPOINTS,
        init_options=SMALL_ERAS,
        last_fault=235,
        small_packets=(100, 200),
    ),
    "upgrade": replace(
        REGIONS,
        replicas=3,
        is_upgraded=True,
        plan="mirrors",
        init_options=SMALL_ERAS,
        stories=("payments",) * 3,
        one_way_ms=(5, 5, 5),
        gateways_in_a_zone=1,
        first_fault=200,
        last_fault=310,
        small_packets=(100, 200),
    ),
}
