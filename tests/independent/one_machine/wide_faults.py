"""Faults of whole regions, of all nodes of a role, and of the notary."""

import shutil
import signal
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from random import Random

from one_machine import faults as f
from one_machine.cluster import NOTARY, Cluster
from one_machine.links import Damage
from one_machine.tools import shell
from record import wait_for_a_job_far_back

SHORT_POOL_SECONDS = 10
BACKLOG_SECONDS = 3
OLD_DISKS_SECONDS = 7


def leaders_zone(cluster: Cluster, _: Random) -> list[str]:
    zone = cluster.zones[cluster.leader()]
    return cluster.nodes_on(*(machine for machine, at in cluster.zones.items() if at == zone))


def half_fail(cluster: Cluster, rng: Random, nodes: list[str]) -> None:
    """Its links to the other zones are slow and lossy. Wallets still reach it."""
    near = f.machines_of(cluster, nodes)
    far = [machine for machine in cluster.zones if machine not in near]
    ways = Damage(near, far, 150, 10), Damage(far, near, 150, 10)
    with cluster.fault("unwell", "slow_link", *nodes):
        f.last(rng, cluster.links.damaged(*ways))


def cut_from_replicas(cluster: Cluster, rng: Random, nodes: list[str]) -> None:
    f.cut(cluster, rng, nodes, cluster.replicas)


def power_loss_with_a_backlog(cluster: Cluster, _: Random, nodes: list[str]) -> None:
    """Jobs are accepted in a short pool. Then the ledger stands still, and they pile up."""
    with ExitStack() as outage:
        with cluster.short_of_provers():
            wait_for_a_job_far_back(cluster.folder / "record", "*", SHORT_POOL_SECONDS)
            outage.enter_context(cluster.fault("unwell", "pause", *cluster.replicas))
            cluster.send(signal.SIGSTOP, *cluster.replicas)
        time.sleep(BACKLOG_SECONDS)
        with cluster.without_power(*f.machines_of(cluster, nodes)):
            time.sleep(1)
        cluster.send(signal.SIGCONT, *cluster.replicas)


@contextmanager
def no_notary(cluster: Cluster) -> Iterator[None]:
    folder = cluster.folder_of(NOTARY)
    shell("mount", "-t", "tmpfs", "-o", "ro", "tmpfs", folder)
    yield
    shell("umount", "--lazy", folder)


def kill_with_no_notary(cluster: Cluster, rng: Random, nodes: list[str]) -> None:
    """The notary excuses no wait, unless most replicas restart."""
    with no_notary(cluster):
        time.sleep(2)
        with cluster.down(*nodes):
            time.sleep(2)
        time.sleep(f.length(rng))


def hang_notary(cluster: Cluster, rng: Random, _: list[str]) -> None:
    folder = cluster.folder_of(NOTARY)
    shell("fsfreeze", "--freeze", folder)
    try:
        time.sleep(f.length(rng))
    finally:
        shell("fsfreeze", "--unfreeze", folder)


def roll_back(cluster: Cluster, _: Random, nodes: list[str]) -> None:
    """They run from their old disks, from which they must serve nobody, and get the new back."""

    def swap(away: str, back: str) -> None:
        for folder in map(cluster.folder_of, nodes):
            (folder / "data").rename(folder / away)
            (folder / back).rename(folder / "data")

    with cluster.down(*nodes):
        swap("new-data", "old-data")
        cluster.start(*nodes)
        time.sleep(OLD_DISKS_SECONDS)
        cluster.stop(*nodes)
        swap("old-data", "new-data")
    for node in nodes:
        shutil.rmtree(cluster.folder_of(node) / "old-data")


def copy_disks(cluster: Cluster, rng: Random, nodes: list[str]) -> None:
    for node in nodes:
        f.copy_disk(cluster, rng, [node])
        cluster.wait_until_ready(node)
