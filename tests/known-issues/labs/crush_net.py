"""A network of real processes on loopback, pinned to chosen cores, under `tally bench
--cluster`."""

import csv
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from pathlib import Path

from labs.common import MissedError, SetupError, came_about, conclude, own_namespaces

TALLY = os.environ.get("TALLY", "tally")
CORES = sorted(os.sched_getaffinity(0))
DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))
EVENING = dict(
    payee_skew="[[0, 1, 0.1], [1, 20, 0.1], [21, 500, 0.1]]",
    claim="[[0.8, 0, 3], [0.1, 5, 60]]",
    rtt_ms="[50, 200]",
    reads_per_payment=3,
    give_up_s=20,
)
"""The mix of workloads/twice-the-limit.toml, with no cold phones."""


def pin(cores):
    return ["taskset", "-c", ",".join(map(str, cores))]


class Net:
    def __init__(self):
        self.tmp = Path(tempfile.mkdtemp(prefix="crush-"))
        self.dir = self.tmp / "net"
        self.procs, self.others, self.cores, self.samples = {}, [], {}, {}
        self.t0, self.closed, self.used = time.time(), False, 0
        self.prefix, self.program = {}, {}

    def tally(self, *words, check=True, timeout=90):
        done = subprocess.run(
            [TALLY, *map(str, words)], capture_output=True, text=True, timeout=timeout
        )
        if check and done.returncode:
            raise SetupError(f"{words[0]} failed: {done.stdout[-600:]} {done.stderr[-600:]}")
        return done

    def init(self, *more, wallets=200_000, slots=1000, **counts):
        counts = {"replicas": 3, "gateways": 2, "dispatchers": 2, "provers": 4, **counts}
        hosts = [
            f"--{role}={','.join(['127.0.0.1'] * n if isinstance(n, int) else n)}"
            for role, n in counts.items()
            if n
        ]
        self.tally(
            "init",
            f"--dir={self.dir}",
            *hosts,
            *[f"--bench-wallets={wallets}"] * bool(wallets),
            f"--slots={slots}",
            "--timer-proofs",
            "--work-rounds=1000",
            *more,
        )
        self.nodes = {
            it["node"]: it for it in json.loads((self.dir / "operator/nodes.json").read_text())
        }
        return self

    def all(self, role):
        return [it for it in self.nodes if it.startswith(role)]

    def start(self, *nodes, **cores):
        """`cores` maps a role, a node (with _ for -) or `rest` to a list of cores."""
        self.cores.update(cores)
        for node in nodes or self.nodes:
            role = node.split("-")[0]
            own = (
                self.cores.get(node.replace("-", "_"))
                or self.cores.get(role)
                or self.cores.get("rest", CORES)
            )
            with open(self.tmp / f"{node}.log", "ab") as log:
                self.procs[node] = subprocess.Popen(
                    [
                        *self.prefix.get(node, []),
                        *pin(own),
                        self.program.get(role, TALLY),
                        role,
                        f"--dir={self.dir / node}",
                        "--supervised",
                    ],
                    stdin=subprocess.PIPE,
                    stdout=log,
                    stderr=log,
                )
        return self

    def ready(self):
        self.tally("status", f"--dir={self.dir}", "--wait=40")
        return self

    def kill(self, *nodes):
        for node in nodes:
            self.procs[node].kill()
        for node in nodes:
            self.procs[node].wait()

    def signal(self, number, *nodes):
        for node in nodes:
            self.procs[node].send_signal(number)

    def spawn(self, line, log="other", **more):
        with open(self.tmp / f"{log}.log", "ab") as out:
            child = subprocess.Popen([*map(str, line)], **{"stdout": out, "stderr": out, **more})
        self.others.append(child)
        return child

    def page(self, node, path, timeout=5):
        with DIRECT.open(
            f"http://127.0.0.1:{self.nodes[node]['metrics_port']}/{path}", timeout=timeout
        ) as page:
            return page.read().decode()

    def metrics(self, node):
        rows = (
            it.rsplit(" ", 1)
            for it in self.page(node, "metrics").splitlines()
            if it and it[0] != "#" and "_bucket" not in it
        )
        return {name.removeprefix("tally_"): float(value) for name, value in rows}

    def now(self):
        return time.time() - self.t0

    def at(self, second):
        time.sleep(max(0, second - self.now()))

    def bench(self, cores, *more, lead=10, name="bench", sets_clock=True, **keys):
        """Starts a load `lead` seconds from now, which becomes second 0. The keys are a
        workload's, in TOML."""
        keys = {"seed": 23, "wallets": 100_000, **keys}
        file = self.tmp / f"{name}.toml"
        file.write_text("".join(f"{key} = {value}\n" for key, value in keys.items()))
        start = int(time.time() + lead + 1)
        if sets_clock:
            self.t0 = start
        child = self.spawn(
            [
                *pin(cores),
                self.program.get("bench", TALLY),
                "bench",
                file,
                f"--cluster={self.dir / 'operator'}",
                f"--out={self.tmp / name}",
                f"--skip-wallets={self.used}",
                f"--start-at={start}",
                *more,
            ],
            log=name,
        )
        self.used += keys["wallets"]
        self.procs[name] = child
        return child

    def watch(self, every=1.0):
        """Samples each node's metrics and status, and each process's CPU, memory and open files."""

        def loop(node):
            rows = self.samples.setdefault(node, [])
            while not self.closed:
                time.sleep(every - time.time() % every)
                row = {}
                try:
                    pid = self.procs[node].pid
                    stat = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
                    row.update(
                        cpu=(int(stat[11]) + int(stat[12])) / 100,
                        rss=int(stat[21]) * 4096 / 1e6,
                        threads=int(stat[17]),
                        fds=len(os.listdir(f"/proc/{pid}/fd")),
                    )
                    if node in self.nodes:
                        row.update(self.metrics(node))
                        row["t"] = self.now()
                        row["status"] = json.loads(self.page(node, "status"))
                        row["term"] = (row["status"].get("details") or {}).get("term", 0)
                except (OSError, ValueError):
                    if "t" not in row:
                        continue
                row.setdefault("t", self.now())
                rows.append(row)

        for node in self.procs:
            if node not in self.samples:
                threading.Thread(target=loop, args=(node,), daemon=True).start()

    def value(self, node, pattern, second):
        """The sum of the matching metrics at that second, interpolated."""

        def total(row):
            return sum(v for k, v in row.items() if k != "status" and re.fullmatch(pattern, k))

        rows = self.samples.get(node, [])
        before, after = [r for r in rows if r["t"] <= second], [r for r in rows if r["t"] > second]
        if not before or not after:
            return total((before or after or [{}])[-1 if before else 0])
        a, b = before[-1], after[0]
        return total(a) + (total(b) - total(a)) * (second - a["t"]) / (b["t"] - a["t"])

    def rate(self, role, pattern, start, end):
        nodes = [it for it in self.samples if it.startswith(role)]
        return sum(
            self.value(it, pattern, end) - self.value(it, pattern, start) for it in nodes
        ) / (end - start)

    def log(self, node):
        return (self.tmp / f"{node}.log").read_text(errors="replace")

    def close(self):
        self.closed = True
        children = [*self.procs.values(), *self.others]
        for child in children:
            child.kill()
        for child in children:
            child.wait()
        shutil.rmtree(self.tmp, ignore_errors=True)

    def slow_core(self, core, left):
        """Makes `core` a slower one: a real-time loop leaves others only the share `left` of
        every 2 ms."""
        loop = (
            "import os,sys,time\nos.sched_setscheduler(0,os.SCHED_FIFO,os.sched_param(1))\n"
            "parent,end=os.getppid(),time.monotonic()+900\n"
            "while os.getppid()==parent and (t:=time.monotonic())<end:\n"
            f" while time.monotonic()<t+{0.002 * (1 - left)}: pass\n time.sleep({0.002 * left})"
        )
        child = self.spawn([*pin([core]), sys.executable, "-c", loop])
        time.sleep(0.3)
        if child.poll() is not None:
            raise MissedError("cannot run a real-time loop")
        return child

    def shape(self, **megabytes):
        """Call it before `start`. Each node of those roles can send only so many MB/s, through a
        queue of 50 ms."""

        def run(line, **more):
            if (
                done := subprocess.run(line.split(), capture_output=True, text=True, **more)
            ).returncode:
                raise SetupError(f"{line}: {done.stderr}")

        run("ip link set lo mtu 1500 gso_max_size 9000")
        run("tc qdisc add dev lo root handle 1: htb direct_qlen 100000")
        self.shaped, rules = {}, ""
        for number, (node, rate) in enumerate(
            ((n, r) for role, r in megabytes.items() for n in self.all(role)), 10
        ):
            self.shaped[node], self.prefix[node] = (
                f"1:{number}",
                ["setpriv", f"--regid={7000 + number}", "--clear-groups"],
            )
            run(
                f"tc class add dev lo parent 1: classid 1:{number} htb rate "
                f"{int(rate * 8000)}kbit burst 32k quantum 9000"
            )
            run(f"tc qdisc add dev lo parent 1:{number} bfifo limit {int(rate * 50_000)}")
            rules += f"meta skgid {7000 + number} meta priority set 1:{number}\n"
        run(
            "nft -f -",
            input="table ip shape {\nchain out {\ntype filter hook output priority 0\n"
            + rules
            + "}\n}\n",
        )

        def loop():
            while not self.closed:
                text = subprocess.run(
                    ["tc", "-s", "class", "show", "dev", "lo"], capture_output=True, text=True
                ).stdout
                sent = dict(re.findall(r"class htb (\S+) .*\n Sent (\d+)", text))
                for node, name in self.shaped.items():
                    self.samples.setdefault(f"link-{node}", []).append(
                        {"t": self.now(), "mb": int(sent[name]) / 1e6}
                    )
                time.sleep(1)

        self.watch_links = threading.Thread(target=loop, daemon=True).start
        return self

    def unshape(self):
        for name in self.shaped.values():
            subprocess.run(
                f"tc class change dev lo parent 1: classid {name} htb rate 8gbit burst 1m "
                f"quantum 9000".split()
            )

    def results(self, name="bench", patience=300):
        """Waits for the load to end, and returns the rows of its payments.csv."""
        self.procs[name].wait(patience)
        came_about("the start time passed" not in self.log(name), "the load was slow to set up")
        if not (self.tmp / name / "payments.csv").exists():
            raise SetupError(f"the benchmark wrote no results: {self.log(name)[-400:]}")
        self.seconds = list(
            csv.DictReader((self.tmp / name / "seconds.csv").read_text().splitlines())
        )
        self.summary = json.loads((self.tmp / name / "summary.json").read_text())
        self.audit = json.loads((self.tmp / name / "audit.json").read_text())
        self.taps = list(
            csv.DictReader((self.tmp / name / "payments.csv").read_text().splitlines())
        )
        return self.taps

    def late_share(self, start, end):
        """The share of the taps in those seconds that had no receipt within 5 s."""
        taps = [
            it
            for it in self.taps
            if start * 1000 <= int(it["tap_ms"]) < end * 1000 and it["kind"] == "rate"
        ]
        lateness = [
            int(it["generator_late_ms"] or 0) for it in self.seconds[int(start) : int(end) + 5]
        ]
        if not taps or max(lateness) > 1000:
            raise MissedError(
                f"the generator was {max(lateness)} ms late between seconds {start} and {end + 5}"
            )
        return sum(
            not it["receipt_ms"] or int(it["receipt_ms"]) - int(it["tap_ms"]) > 5000 for it in taps
        ) / len(taps)

    def table(self, step, end, **columns):
        """Prints rates (role, pattern) and gauges (role, pattern, "now")."""
        print("second" + "".join(f"{name:>{len(name) + 3}}" for name in columns))
        for t in range(0, end, step):
            cells = [
                sum(self.value(n, c[1], t + step) for n in list(self.samples) if n.startswith(c[0]))
                if c[2:]
                else self.rate(c[0], c[1], t, t + step)
                for c in columns.values()
            ]
            print(
                f"{t:>6}"
                + "".join(
                    f"{v:>{len(name) + 3}.{int(v < 20)}f}"
                    for name, v in zip(columns, cells, strict=False)
                )
            )


def main(case, cores=1):
    """`case(net)` gives whether the bug showed, and what it saw."""
    own_namespaces()
    net = Net()
    conclude(
        lambda: came_about(len(CORES) >= cores, f"it needs {cores} cores") and case(net), net.close
    )
