"""One network from start to verdict. It is the first process of namespaces of its own."""

import json
import os
import resource
import shutil
import subprocess
import sys
import threading
import time
import tomllib
from pathlib import Path
from typing import Any

from checks.faults import role
from one_machine.cluster import BENCH, CLIENT, Cluster
from one_machine.lapses import UNEXPLAINED, is_outage, trace
from one_machine.links import LARGE_PACKETS
from one_machine.plan import UPGRADE_FROM, inflict, sleep_until, upgrade
from one_machine.shapes import Shape
from one_machine.tools import shell
from record import FAULTS, UPGRADED

MAIN = Path(__file__).parent.parent / "main.py"
WORKLOAD = MAIN.parent.parent.parent / "workloads/real-phones.toml"
CALM_END_SECONDS = 21
BENCH_START_SECONDS = 60
"""For the benchmark to make its wallets, on a busy machine too."""
LATE_SECONDS = 0.25


def watch_this_machine(start: float, stalls: dict[int, float]) -> None:
    """Notes each second in which a sleeper woke late, since then every node may have."""
    while True:
        before = time.monotonic()
        time.sleep(0.02)
        if (late := time.monotonic() - before) > LATE_SECONDS:
            stalls[round(time.time() - start)] = round(late, 2)


def use_small_packets(cluster: Cluster, start: float) -> None:
    for at, size in zip(cluster.shape.small_packets, (1500, LARGE_PACKETS), strict=True):
        sleep_until(start + at)
        cluster.links.set_packet_size(size)


def save_faults(cluster: Cluster, end: float) -> None:
    lines = [json.dumps(vars(fault)) + "\n" for _, fault in cluster.faults]
    (cluster.folder / "record" / FAULTS).write_text("".join(lines))
    # A mirror's fault excuses nothing.
    tables = [
        f"[[fault]]\nhit = {hit}\naction = '{action}'\nfrom = {each.start}\nuntil = {each.end}\n"
        for action, each in cluster.faults
        if action and each.start < end and (hit := [x for x in each.nodes if role(x) != "mirror"])
    ]
    (cluster.folder / "faults.toml").write_text("".join(tables))


def spawn(cluster: Cluster, machine: str, *words: object) -> subprocess.Popen[bytes]:
    with (cluster.folder / f"logs/{machine}.log").open("wb") as log:
        return subprocess.Popen(cluster.links.on(machine, *words), stdout=log, stderr=log)


def start_bench(cluster: Cluster, tally: str, start: int, seconds: int) -> subprocess.Popen[bytes]:
    shape, folder = cluster.shape, cluster.folder
    return spawn(
        cluster,
        BENCH,
        *(tally, "bench", WORKLOAD, f"--cluster={cluster.network / 'operator'}"),
        *(f"--out={folder / 'bench'}", f"--faults={folder / 'faults.toml'}", f"--start-at={start}"),
        *(f"--scale={shape.scale}", f"--set=wallets={shape.wallets}"),
        f"--set=rate=[[0, 6000], [30, 10000], [{seconds}, 10000]]",
    )


def start_client(cluster: Cluster, tally: str, seconds: int) -> subprocess.Popen[bytes]:
    shape, folder = cluster.shape, cluster.folder
    words = [str(MAIN), "record", f"--households={shape.households}"]
    if shape.stories:
        words = ["-m", "wallets", *shape.stories, f"--verdict={folder / 'judged.json'}"]
        words += [f"--program={cluster.tally}", f"--newest={tally}"]
    return spawn(
        cluster,
        CLIENT,
        *(sys.executable, *words, f"--network={cluster.network}"),
        *(f"--out={folder / 'record'}", f"--seconds={seconds}", "--seed=1"),
    )


def start_judge(folder: Path) -> subprocess.Popen[bytes]:
    """It replays blocks during the run, on whatever the nodes leave of the cores."""
    line = ["nice", "-19", sys.executable, str(MAIN), "judge", "--follow", str(folder / "record")]
    with (folder / "judged.json").open("w") as output:
        return subprocess.Popen(line, stdout=output)


def suffer(
    cluster: Cluster, tally: str, stalls: dict[int, float]
) -> tuple[int, subprocess.Popen[bytes]]:
    """Says when the load began. The judge may still be at work."""
    shape = cluster.shape
    seconds = shape.last_fault + CALM_END_SECONDS
    start = round(time.time() + BENCH_START_SECONDS)
    (cluster.folder / "faults.toml").touch()
    bench = start_bench(cluster, tally, start, seconds)
    sleep_until(start)
    client = start_client(cluster, tally, seconds)
    threading.Thread(target=watch_this_machine, args=(start, stalls), daemon=True).start()
    threading.Thread(target=use_small_packets, args=(cluster, start), daemon=True).start()
    sleep_until(start + UPGRADE_FROM)
    judge = client if shape.stories else start_judge(cluster.folder)
    if shape.is_upgraded:
        upgrade(cluster, tally)
        (cluster.folder / "record" / UPGRADED).touch()
        print(f"{UPGRADE_FROM:5.1f} to {time.time() - start:5.1f} s: upgrade", flush=True)
    sleep_until(start + shape.first_fault)
    if bench.poll() is not None:
        raise SystemExit("`tally bench` did not start: see logs/bench.log")
    try:
        inflict(cluster, start)
    finally:
        save_faults(cluster, start + seconds)
    if time.time() > start + seconds:
        raise SystemExit("The faults ran past the end of the load.")
    if client.wait() and not read(cluster.folder / "judged.json"):
        raise SystemExit("The client failed: see logs/client.log")
    bench.wait()
    return start, judge


def read(path: Path) -> Any:
    return json.loads(path.read_text()) if path.exists() and path.stat().st_size else {}


def check_network(shape: Shape, tally: str, old: str, folder: Path) -> bool:
    if os.getpid() != 1:
        raise SystemExit("This mounts over /run, so only `one-machine` may start it.")
    shell("mount", "-t", "tmpfs", "tmpfs", "/run")
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    cluster = Cluster(shape, old if shape.is_upgraded else tally, folder)
    cluster.create()
    stalls: dict[int, float] = {}
    start, judge = suffer(cluster, tally, stalls)
    reports = json.loads(cluster.command("status", "--json").stdout)
    cluster.stop(*cluster.running)
    for disk in cluster.disks.values():
        disk.unmount()
    shutil.rmtree(folder / "nodes")
    judge.wait()
    judged, audit = read(folder / "judged.json"), read(folder / "bench/audit.json")
    if not judged or not audit:
        raise SystemExit("The judge or `tally bench` gave no result: see logs/bench.log")
    audited = {name: count for name, count in audit["violations"].items() if count}
    outages = [
        fault for action, fault in cluster.faults if action and is_outage(fault, cluster.nodes())
    ]
    give_up = tomllib.loads(WORKLOAD.read_text())["give_up_s"]
    lapsed = trace(folder / "bench/lapsed.csv", start, give_up, outages)
    open_at_a_kill = judged.get("checked", {}).get("jobs_left_alone", {}).get("open_at_a_kill")
    met_none = shape.plan == "regions" and not shape.stories and not open_at_a_kill
    verdict = {
        "start": start,
        "scale": shape.scale,
        "late_wakeups_s": dict(stalls),
        "bench_kept_up": read(folder / "bench/summary.json")["valid"],
        "alarms": {each["node"]: each["alarm"] for each in reports if each["alarm"]},
        "crashed": cluster.crashed,
        "violations": judged["violations"],
        "bench_violations": audited,
        "accepted_but_not_committed": lapsed,
        "accepted_and_open_at_a_kill": open_at_a_kill,
    }
    (folder / "verdict.json").write_text(json.dumps(verdict, indent=1) + "\n")
    is_wrong = cluster.crashed or judged["violations"] or audited or lapsed[UNEXPLAINED]
    return not (is_wrong or met_none)
