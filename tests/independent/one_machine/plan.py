"""Draws the order, the targets and the lengths of the faults from a seed, and inflicts them."""

import signal
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from random import Random

from checks.faults import role
from one_machine import faults as f
from one_machine import wide_faults as wide
from one_machine.cluster import Cluster
from one_machine.shapes import Shape

Kind = tuple[f.Harm, f.Targets]
REPLICA, GATEWAYS, POOL = f.one("replica"), f.machine_with("gateway"), f.machine_with("dispatcher")
UPGRADE_FROM = 15
UPGRADE_ORDER = "replica", "dispatcher", "gateway", "prover"
LATEST_OVERLAP_SECONDS = 10
"""How long after the start of a step its second fault may begin."""

COPY: Kind = f.copy_disk, REPLICA
ADD: Kind = f.add_replicas, lambda *_: f.NEWCOMERS
CHANGES: list[Kind] = [ADD, (f.replace_key, REPLICA), (f.remove_replicas, f.two_replicas)]
OLD_DISK: Kind = f.old_disk, f.with_a_copy


@dataclass(frozen=True)
class Set:
    on_replicas: list[Kind]
    beside: list[Kind]
    """Each of these overlaps one on the replicas."""
    alone: list[Kind]


PROCESSES = Set(
    on_replicas=[
        (f.kill, f.leader),
        (f.pause, f.leader),
        (f.pause, f.minority),
        (f.full_disk, REPLICA),
        OLD_DISK,
        (f.empty_disk, REPLICA),
        (f.wrong_date, f.majority),
    ],
    beside=[
        (harm, targets)
        for harm in (f.kill, f.pause, f.wrong_date)
        for targets in (GATEWAYS, f.one("dispatcher"), f.one("prover"))
    ],
    alone=[(f.kill, f.zone), (f.kill, f.every("gateway")), (f.pause, f.every("prover"))],
)
MACHINES = Set(
    on_replicas=[
        (f.power_loss, REPLICA),
        (f.outage, f.every("replica")),
        (f.slow_disk, REPLICA),
        (f.slow_link, REPLICA),
        (f.lossy_link, REPLICA),
        (f.cut_one_way, REPLICA),
        (f.cut_apart, f.two_replicas),
        (f.cut_from_gateways, REPLICA),
    ],
    beside=[
        *((x, at) for x in (f.power_loss, f.slow_link, f.lossy_link) for at in (GATEWAYS, POOL)),
        (f.cut_one_way, GATEWAYS),
        (f.cut_from_gateways, POOL),
    ],
    alone=[(f.cut_off, f.zone)],
)
MIRROR, REPLICAS = f.one("mirror"), f.every("replica")
ON_MIRRORS: list[list[Kind]] = [
    [(f.copy_disk, lambda *_: ["mirror-0"]), (f.power_loss, lambda *_: ["mirror-1"])],
    [(wide.cut_from_replicas, f.every("mirror"))],
    [(f.pause, MIRROR), (f.kill, f.leader)],
    [(f.empty_disk, MIRROR), (f.kill, f.one("dispatcher"))],
    [(f.old_disk, lambda *_: ["mirror-0"]), (f.pause, f.leader)],
]
ON_REGIONS: list[list[Kind]] = [
    [(wide.power_loss_with_a_backlog, f.every("gateway"))],
    [(f.power_loss, wide.leaders_zone)],
    [(f.cut_off, wide.leaders_zone)],
    [(wide.half_fail, wide.leaders_zone)],
    [(f.cut_one_way, wide.leaders_zone)],
    [(f.pause, f.zone)],
    [(f.kill, REPLICAS)],
    [(f.outage, REPLICAS)],
    [(f.empty_disk, REPLICA), (f.cut_from_gateways, POOL)],
    [(wide.kill_with_no_notary, f.leader)],
    [(wide.kill_with_no_notary, REPLICAS)],
    [(wide.hang_notary, lambda *_: []), (f.kill, f.leader)],
    [(wide.copy_disks, REPLICAS)],
    [(wide.power_loss_with_a_backlog, f.every("gateway"))],
    [(wide.roll_back, REPLICAS)],
]
ON_DISKS: list[list[Kind]] = [
    [COPY, (f.power_loss, MIRROR)],
    [(f.power_loss, f.leader)],
    [(f.empty_disk, REPLICA), (f.empty_disk, MIRROR)],
    [(f.outage, REPLICAS)],
    [(f.full_disk, REPLICA)],
    [OLD_DISK],
    [(f.kill, REPLICAS)],
    [(f.empty_disk, f.leader), (f.empty_disk, MIRROR)],
    [(f.power_loss, REPLICA)],
]
SCRIPTS = {"disks": ON_DISKS, "mirrors": ON_MIRRORS, "regions": ON_MIRRORS + ON_REGIONS}


def steps(kinds: Set, rng: Random, changes: list[Kind]) -> list[list[Kind]]:
    """Each is one fault, or two that overlap. The changes of replicas keep their order."""
    beside = rng.sample(kinds.beside, len(kinds.beside))
    drawn = [[kind] for kind in rng.sample(kinds.on_replicas, len(kinds.on_replicas))]
    changing = [[kind] for kind in changes]
    for step in changing + drawn:
        step += [beside.pop()] if beside else []
    drawn += [[kind] for kind in kinds.alone + beside]
    rng.shuffle(drawn)
    # The replica whose disk was copied must still be there when that comes back.
    place = next((at for at, step in enumerate(drawn) if OLD_DISK in step), 0)
    places = sorted(rng.randint(0, len(drawn)) for _ in changing)
    for at, step in reversed([*zip(places, changing, strict=True)]):
        drawn.insert(max(at, place + 1) if step is changing[-1] else at, step)
    return drawn


def spread(drawn: list[list[Kind]], start: float, end: float) -> Iterator[tuple[float, list[Kind]]]:
    for at, step in enumerate(drawn):
        yield start + at * (end - start) / len(drawn), step


def draw(shape: Shape) -> list[tuple[float, list[Kind]]]:
    if shape.plan in SCRIPTS:
        return [*spread(SCRIPTS[shape.plan], shape.first_fault, shape.last_fault)]
    rng = Random(shape.seed)
    processes = steps(PROCESSES, rng, CHANGES if shape.is_upgraded else [])
    machines = steps(MACHINES, rng, [])
    if shape.machines_fail_from is None:
        mixed = rng.sample(processes + machines, len(processes + machines))
        return [*spread([[COPY], *mixed], shape.first_fault, shape.last_fault)]
    return [
        *spread([[COPY], *processes], shape.first_fault, shape.machines_fail_from),
        *spread(machines, shape.machines_fail_from, shape.last_fault),
    ]


def sleep_until(moment: float) -> None:
    time.sleep(max(moment - time.time(), 0))


def roll(cluster: Cluster, tally: str, roles: Sequence[str] = UPGRADE_ORDER) -> None:
    cluster.tally, nodes = tally, cluster.nodes()
    Random(cluster.shape.seed).shuffle(nodes)
    nodes.sort(key=lambda node: roles.index(role(node)))
    for node in nodes:
        with cluster.fault("restart", "kill", node):
            cluster.stop(node, by=signal.SIGTERM)
            if node in cluster.replicas:
                cluster.limit_disks(node)
            cluster.start(node)
        cluster.insist("status", "--wait=120")


def upgrade(cluster: Cluster, tally: str) -> None:
    """It takes the steps of docs/maintenance.md. With mirrors to come, it once goes back."""
    old = cluster.tally
    roll(cluster, tally)
    if cluster.planned_mirrors:
        roll(cluster, old, UPGRADE_ORDER[::-1])
        roll(cluster, tally)
        cluster.insist("upgrade")
        time.sleep(10)
    cluster.insist("upgrade", "--finish")
    for mirror in cluster.planned_mirrors:
        cluster.insist("credential issue mirror", f"--host={cluster.hosts([mirror])}")
        cluster.install(mirror)
        cluster.start(mirror)
    cluster.mirrors = cluster.planned_mirrors
    cluster.insist("status", "--wait=120")


def inflict(cluster: Cluster, start: float) -> None:
    """A step waits for every replica, as at most a minority of the disks may be stale at once."""

    def strike(harm: f.Harm, nodes: list[str], rng: Random, after: float) -> None:
        time.sleep(after)
        began = time.time() - start
        harm(cluster, rng, nodes)
        ended = time.time() - start
        print(f"{began:5.1f} to {ended:5.1f} s: {harm.__name__} {' '.join(nodes)}", flush=True)

    with ThreadPoolExecutor() as threads:
        for number, (at, step) in enumerate(draw(cluster.shape)):
            sleep_until(start + at)
            cluster.wait_until_ready(*cluster.replicas)
            under_way = []
            for place, (harm, targets) in enumerate(step):
                rng = Random(f"{cluster.shape.seed} {number} {place}")
                after = rng.uniform(0, LATEST_OVERLAP_SECONDS) if place else 0
                under_way.append(threads.submit(strike, harm, targets(cluster, rng), rng, after))
            for each in under_way:
                each.result()
