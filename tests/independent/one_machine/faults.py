"""Each kind of fault. One is given the cluster and its own draws, and returns once it is over."""

import shutil
import signal
import time
from collections.abc import Callable
from contextlib import AbstractContextManager
from random import Random

from checks.faults import role
from one_machine.cluster import Cluster
from one_machine.links import Damage
from one_machine.shapes import ZONES
from one_machine.tools import shell

Targets = Callable[[Cluster, Random], list[str]]
"""Draws nodes."""
Harm = Callable[[Cluster, Random, list[str]], None]

OUTAGE_SECONDS = 16
HOUR = 3600
NEWCOMERS = ["replica-3", "replica-4"]


def length(rng: Random) -> float:
    return rng.uniform(6, 11)


def last(rng: Random, fault: AbstractContextManager[None]) -> None:
    with fault:
        time.sleep(length(rng))


def machines_of(cluster: Cluster, nodes: list[str]) -> list[str]:
    return sorted({cluster.homes[node] for node in nodes})


def leader(cluster: Cluster, _: Random) -> list[str]:
    return [cluster.leader()]


def minority(cluster: Cluster, rng: Random) -> list[str]:
    return rng.sample(cluster.replicas, len(cluster.replicas) // 2)


def majority(cluster: Cluster, rng: Random) -> list[str]:
    return rng.sample(cluster.replicas, len(cluster.replicas) // 2 + 1)


def two_replicas(cluster: Cluster, rng: Random) -> list[str]:
    return rng.sample(cluster.replicas, 2)


def zone(cluster: Cluster, rng: Random) -> list[str]:
    """One that holds no majority of the replicas."""
    zones = [
        cluster.nodes_on(*(machine for machine, at in cluster.zones.items() if at == each))
        for each in ZONES
    ]
    count = len(cluster.replicas)
    return rng.choice([x for x in zones if 2 * len({*x} & {*cluster.replicas}) < count])


def one(kind: str) -> Targets:
    return lambda cluster, rng: [rng.choice(cluster.nodes(kind))]


def machine_with(kind: str) -> Targets:
    return lambda cluster, rng: cluster.nodes_on(cluster.homes[rng.choice(cluster.nodes(kind))])


def every(kind: str) -> Targets:
    return lambda cluster, _: cluster.nodes(kind)


def with_a_copy(cluster: Cluster, _: Random) -> list[str]:
    return [each for each in cluster.replicas if (cluster.folder_of(each) / "old-data").exists()]


def kill(cluster: Cluster, rng: Random, nodes: list[str]) -> None:
    last(rng, cluster.down(*nodes))


def pause(cluster: Cluster, rng: Random, nodes: list[str]) -> None:
    with cluster.fault("unwell", "pause", *nodes):
        cluster.send(signal.SIGSTOP, *nodes)
        time.sleep(length(rng))
        cluster.send(signal.SIGCONT, *nodes)


def wrong_date(cluster: Cluster, rng: Random, nodes: list[str]) -> None:
    off_by = rng.choice([-HOUR, HOUR])
    with cluster.fault("clock", "", *nodes):
        for node in nodes:
            cluster.set_date(node, off_by)
        time.sleep(length(rng))
        for node in nodes:
            cluster.set_date(node, 0)


def full_disk(cluster: Cluster, rng: Random, nodes: list[str]) -> None:
    (replica,) = nodes
    with cluster.fault("restart", "kill", replica):
        last(rng, cluster.disks[replica].full())
        if cluster.running[replica].poll() is None:
            raise RuntimeError(f"{replica} went on, so its disk may not have been full")
        cluster.running.pop(replica).communicate()
        cluster.start(replica)


def copy_disk(cluster: Cluster, _: Random, nodes: list[str]) -> None:
    folder = cluster.folder_of(*nodes)
    with cluster.down(*nodes):
        shutil.copytree(folder / "data", folder / "old-data")
        shell("sync", "--file-system", folder)


def old_disk(cluster: Cluster, rng: Random, nodes: list[str]) -> None:
    folder = cluster.folder_of(*nodes)
    with cluster.down(*nodes, action="old_disk"):
        shutil.rmtree(folder / "data")
        (folder / "old-data").rename(folder / "data")
        time.sleep(length(rng))


def empty_disk(cluster: Cluster, rng: Random, nodes: list[str]) -> None:
    with cluster.down(*nodes, action="wipe_disk"):
        shutil.rmtree(cluster.folder_of(*nodes) / "data")
        time.sleep(length(rng))


def slow_disk(cluster: Cluster, rng: Random, nodes: list[str]) -> None:
    with cluster.fault("unwell", "slow", *nodes):
        cluster.disks[nodes[0]].be_slow(length(rng), rng)


def power_loss(cluster: Cluster, rng: Random, nodes: list[str]) -> None:
    last(rng, cluster.without_power(*machines_of(cluster, nodes)))


def outage(cluster: Cluster, _: Random, nodes: list[str]) -> None:
    until = time.monotonic() + OUTAGE_SECONDS
    with cluster.without_power(*machines_of(cluster, nodes)):
        time.sleep(max(until - time.monotonic(), 0))


def slow_link(cluster: Cluster, rng: Random, nodes: list[str]) -> None:
    delay_ms, megabits = rng.choice([100, 300]), rng.choice([50, 10])
    with cluster.fault("unwell", "slow_link", *nodes):
        machine = cluster.homes[nodes[0]]
        last(rng, cluster.links.bad(machine, delay_ms=delay_ms, megabits=megabits))


def lossy_link(cluster: Cluster, rng: Random, nodes: list[str]) -> None:
    with cluster.fault("unwell", "slow_link", *nodes):
        last(rng, cluster.links.bad(cluster.homes[nodes[0]], loss_percent=rng.randint(5, 20)))


def cut(
    cluster: Cluster, rng: Random, nodes: list[str], others: list[str], *, one_way: bool = False
) -> None:
    """Wallets still reach both sides."""
    near, far = machines_of(cluster, nodes), machines_of(cluster, others)
    far = [machine for machine in far if machine not in near]
    ways = [Damage(near, far, loss_percent=100), Damage(far, near, loss_percent=100)]
    # To `tally bench`, a gateway's partition would mean that wallets cannot reach it.
    action = "slow_link" if "gateway" in map(role, nodes) else "partition"
    with cluster.fault("unwell", action, *nodes):
        last(rng, cluster.links.damaged(*rng.sample(ways, 1 if one_way else 2)))


def cut_off(cluster: Cluster, rng: Random, nodes: list[str]) -> None:
    cut(cluster, rng, nodes, cluster.nodes())


def cut_one_way(cluster: Cluster, rng: Random, nodes: list[str]) -> None:
    cut(cluster, rng, nodes, cluster.nodes(), one_way=True)


def cut_from_gateways(cluster: Cluster, rng: Random, nodes: list[str]) -> None:
    cut(cluster, rng, nodes, cluster.nodes("gateway"))


def cut_apart(cluster: Cluster, rng: Random, nodes: list[str]) -> None:
    cut(cluster, rng, nodes[:1], nodes[1:])


def add_replicas(cluster: Cluster, _: Random, nodes: list[str]) -> None:
    with cluster.fault("restart", "", *nodes):
        cluster.insist("replicas add", cluster.hosts(nodes))
        for node in nodes:
            cluster.install(node)
        cluster.limit_disks(*nodes)
        cluster.start(*nodes)
    cluster.replicas += nodes
    cluster.insist("credential publish")


def replace_key(cluster: Cluster, _: Random, nodes: list[str]) -> None:
    with cluster.fault("restart", "", *nodes):
        cluster.insist("credential replace", *nodes)
        cluster.copy_keys(*nodes)


def remove_replicas(cluster: Cluster, _: Random, nodes: list[str]) -> None:
    """They run on, and must not mislead."""
    cluster.insist("replicas remove", ",".join(nodes))
    cluster.replicas = [each for each in cluster.replicas if each not in nodes]
