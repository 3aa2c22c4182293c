"""Once a second, records what a machine and its servers are doing."""

import contextlib
import gzip
import http.client
import json
import shutil
import ssl
import time
from collections import Counter
from pathlib import Path
from typing import Any

COUNTERS = {
    "Udp": ("InDatagrams", "RcvbufErrors"),
    "Tcp": ("RetransSegs", "PassiveOpens", "CurrEstab"),
}


def record(operator: Path, servers: list[str], to: Path) -> None:
    tls = ssl.create_default_context(cafile=operator / "ca.pem")
    tls.load_cert_chain(operator / "cert.pem", operator / "secrets/tls.key")
    tls.check_hostname = False
    places = [place for place in nodes(operator) if place["node"] in servers]
    with gzip.open(to, "wt") as lines:
        while True:
            time.sleep(1 - time.time() % 1)
            sample = {"at": time.time(), **machine(operator), "threads": thread_ticks()}
            sample["metrics"] = {place["node"]: metrics(place, tls) for place in places}
            print(json.dumps(sample), file=lines, flush=True)


def nodes(operator: Path) -> list[dict[str, Any]]:
    return list(json.loads((operator / "nodes.json").read_text()))


def machine(disk: Path) -> dict[str, Any]:
    ticks = [int(word) for word in Path("/proc/stat").read_text().split()[1:9]]
    rows = [
        line.replace(":", "").split() for line in Path("/proc/net/snmp").read_text().splitlines()
    ]
    tables = {
        names[0]: dict(zip(names, values, strict=True))
        for names, values in zip(rows[::2], rows[1::2], strict=True)
    }
    network = {
        name: int(tables[table][name]) for table, names in COUNTERS.items() for name in names
    }
    free_mb = int(Path("/proc/meminfo").read_text().split("MemAvailable:")[1].split()[0]) >> 10
    # The busiest interface counts, since a tunnel's bytes pass through two.
    lines = Path("/proc/net/dev").read_text().splitlines()[2:]
    links = [line.partition(":")[2].split() for line in lines]
    idle, stolen = ticks[3] + ticks[4], ticks[7]
    return {
        "busy": sum(ticks) - idle - stolen,
        "idle": idle,
        "stolen": stolen,
        "free_mb": free_mb,
        "disk_free_mb": shutil.disk_usage(disk).free >> 20,
        "received_bytes": max(int(link[0]) for link in links),
        "sent_bytes": max(int(link[8]) for link in links),
        **network,
    }


def thread_ticks() -> Counter[str]:
    """The CPU time of all threads, by their program or Tally's command, and their name."""
    ticks: Counter[str] = Counter()
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            program, *words = (process / "cmdline").read_text(errors="replace").split("\0")
            if not words:
                continue
            program = Path(program).name
            command = f"tally {words[0]}" if program == "tally" else program
            for task in (process / "task").iterdir():
                name, _, fields = (task / "stat").read_text().partition("(")[2].rpartition(")")
                ticks[f"{command}/{name}"] += sum(map(int, fields.split()[11:13]))
    return ticks


def metrics(place: dict[str, Any], tls: ssl.SSLContext) -> dict[str, float]:
    """Empty if the server does not answer in time. Histograms keep only their sums and counts."""
    host, port = place["host"], place["metrics_port"]
    if host.startswith("127."):
        link = http.client.HTTPConnection(host, port, timeout=0.8)
    else:
        link = http.client.HTTPSConnection(host, port, timeout=0.8, context=tls)
    try:
        with contextlib.closing(link):
            link.request("GET", "/metrics")
            lines = link.getresponse().read().decode().splitlines()
    except (OSError, http.client.HTTPException):
        return {}
    pairs = (
        line.rpartition(" ")
        for line in lines
        if line.startswith("tally_") and "_bucket{" not in line
    )
    return {name.removeprefix("tally_"): float(value) for name, _, value in pairs}
