"""Once a second, records what a machine and its servers are doing."""

import gzip
import http.client
import json
import re
import ssl
import time
from contextlib import closing
from pathlib import Path
from typing import Any

import counters
from traffic import Traffic

FILE = "samples.jsonl.gz"
# A load machine has so many connections that counting them is itself a load.
TRAFFIC_EVERY_S = 5
BUCKET = re.compile(r'(?P<name>\w+)_bucket\{le="(?P<bound>[^"]+)",?(?P<labels>.*)\}')


def record(program: Path, net: Path, out: Path) -> None:
    """Samples the nodes whose folders are in `net`, beside the operator's."""
    operator = net / "operator"
    tls = ssl.create_default_context(cafile=operator / "ca.pem")
    tls.load_cert_chain(operator / "cert.pem", operator / "secrets/tls.key")
    tls.check_hostname = False
    places = json.loads((operator / "nodes.json").read_text())
    traffic = Traffic(places)
    with gzip.open(out / FILE, "wt") as lines:
        while True:
            time.sleep(1 - time.time() % 1)
            at, running = time.time(), counters.processes(program, net)
            nodes = {it.node for it in running}
            sample = {
                "at": at,
                "machine": counters.machine(operator),
                "interfaces": counters.interfaces(),
                "threads": counters.threads(running),
                "processes": {
                    f"{it.node} {it.path.name}": counters.times(it) for it in running if it.node
                },
                "metrics": {it["node"]: metrics(it, tls) for it in places if it["node"] in nodes},
            }
            if int(at) % TRAFFIC_EVERY_S == 0:
                sample["traffic"] = traffic.look(running)
            print(json.dumps(sample), file=lines, flush=True)


def metrics(place: dict[str, Any], tls: ssl.SSLContext) -> dict[str, float]:
    """Empty if the server does not answer in time."""
    host, port = place["host"], place["metrics_port"]
    if host.startswith("127."):
        link = http.client.HTTPConnection(host, port, timeout=0.8)
    else:
        link = http.client.HTTPSConnection(host, port, timeout=0.8, context=tls)
    try:
        with closing(link):
            link.request("GET", "/metrics")
            return parse(link.getresponse().read().decode())
    except (OSError, http.client.HTTPException):
        return {}


def parse(text: str) -> dict[str, float]:
    """Leaves out what is 0. A bucket becomes `NAME bucket LOW HIGH`, with only its own count."""
    values: dict[str, float] = {}
    below: dict[str, tuple[float, float]] = {}
    for line in text.splitlines():
        if not line.startswith("tally_"):
            continue
        name, _, number = line.removeprefix("tally_").rpartition(" ")
        value = float(number)
        if bucket := BUCKET.fullmatch(name):
            histogram = bucket["name"] + (f"{{{bucket['labels']}}}" if bucket["labels"] else "")
            (low, earlier), high = below.get(histogram, (0.0, 0.0)), float(bucket["bound"])
            below[histogram] = (high, value)
            name, value = f"{histogram} bucket {low} {high}", value - earlier
        if value:
            values[name] = value
    return values
