"""A small network and its wallets: real processes, in a network and mount namespace of their
own. It needs root."""

import contextlib
import http.client
import json
import os
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from labs.common import conclude, own_namespaces, unless_right

TALLY = os.path.abspath(shutil.which(os.environ.get("TALLY", "tally")) or "tally")
HOST = "127.0.0.1"


def sh(*line, stdin="", check=True, timeout=200, **how):
    done = subprocess.run(
        [*map(str, line)], input=stdin, capture_output=True, text=True, timeout=timeout, **how
    )
    assert not check or done.returncode == 0, done
    return done


def within(seconds, look, step=0.2):
    end = time.monotonic() + seconds
    while not (value := look()) and time.monotonic() < end:
        time.sleep(step)
    return value


class Net:
    def __init__(self):
        self.scratch = Path(tempfile.mkdtemp(prefix="field-"))
        self.scratch.chmod(0o755)
        self.folder, self.client = self.scratch / "net", self.scratch / "net/client.json"
        self.running, self.children, self.port, self.program = {}, [], 9000, TALLY
        self.before = lambda node: ()

    def init(self, *options, host=HOST, timer=True, **counts):
        counts = {"replicas": 3, "gateways": 2, "dispatchers": 1, "provers": 1, **counts}
        hosts = [
            f"--{role}={n if isinstance(n, str) else ','.join([host] * n)}"
            for role, n in counts.items()
        ]
        self.operate(
            "init", *hosts, "--slots=8", "--work-rounds=1000", *["--timer-proofs"] * timer, *options
        )
        self.listed = json.loads((self.folder / "operator/nodes.json").read_text())
        self.nodes = [it["node"] for it in self.listed]
        self.replicas = [it for it in self.nodes if it.startswith("replica")]
        return self

    def operate(self, command, *words, **how):
        return sh(self.program, *command.split(), f"--dir={self.folder}", *words, **how)

    def spawn(self, *line, log, **how):
        with (self.scratch / f"{log}.log").open("ab") as out:
            child = subprocess.Popen(
                [*map(str, line)],
                stdin=subprocess.PIPE,
                stdout=out,
                stderr=out,
                start_new_session=True,
                **how,
            )
        self.children.append(child)
        return child

    def log(self, name):
        return (self.scratch / f"{name}.log").read_text()

    def start(self, *nodes):
        for node in nodes or [it for it in self.nodes if it not in self.running]:
            line = self.program, node.split("-")[0], f"--dir={self.folder / node}", "--supervised"
            self.running[node] = self.spawn(*self.before(node), *line, log=node)
        return self

    def ready(self):
        self.operate("status", "--wait=90")
        return self

    def up(self):
        return self.start().ready().fund()

    def fund(self):
        self.bank = Device(self, "issuer")
        self.bank(
            "new",
            f"--network={self.client}",
            f"--issuer-key={self.folder}/operator/secrets/issuer.key",
        )
        self.bank("mint", 10**9)
        return self

    def stop(self, *nodes, number=signal.SIGKILL):
        children = [self.running.pop(it) for it in nodes or list(self.running)]
        for child in children:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(child.pid, number)
        for child in children:
            child.wait(100)

    def file(self, name, contents, mode=0o644):
        path = self.scratch / name
        path.write_text(contents if isinstance(contents, str) else json.dumps(contents))
        path.chmod(mode)
        return path

    def close(self):
        for child in self.children:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(child.pid, signal.SIGKILL)
            child.wait()
        shutil.rmtree(self.scratch, ignore_errors=True)


class Device:
    def __init__(self, net, name):
        self.net, self.name, self.path = net, name, net.scratch / f"{name}.wallet"
        self.words = ["wallet", "--json", f"--wallet={self.path}"]

    def attempt(self, *words, **how):
        """The exit code, and the first line of JSON."""
        done = sh(self.net.program, *self.words, *words, check=False, **how)
        self.stdout, self.stderr = done.stdout, done.stderr
        self.lines = [json.loads(it) for it in done.stdout.splitlines() if it and it[0] in "[{"]
        return done.returncode, self.lines[0] if self.lines else None

    def __call__(self, *words, **how):
        code, answer = self.attempt(*words, **how)
        assert code == 0, (self.name, words, code, answer, self.stderr)
        return answer

    def spawn(self, *words, **how):
        return self.net.spawn(self.net.program, *self.words, *words, log=self.name, **how)

    def serve(self, *options, **how):
        return Server(self, options, how)


def get(port, path, body=None, headers=None, timeout=200, host=HOST):
    if headers is None:
        headers = {}
    with contextlib.closing(http.client.HTTPConnection(host, port, timeout=timeout)) as link:
        link.request(
            "GET" if body is None else "POST",
            path,
            None if body is None else json.dumps(body),
            headers,
        )
        answer = link.getresponse()
        return answer.status, answer.read().decode()


class Server:
    def __init__(self, device, options, how):
        device.net.port += 1
        self.port = device.net.port
        self.process = device.spawn("serve", f"--listen={HOST}:{self.port}", *options, **how)

        def is_up():
            with contextlib.suppress(OSError):
                self.token = Path(f"{device.path}-token").read_text().strip()
                return self.call("/v1/balance")[0] == 200

        assert within(60, is_up), device.net.log(device.name)[-2000:]

    def call(self, path, body=None, timeout=200):
        """The status, and the JSON."""
        status, text = get(
            self.port, path, body, {"Authorization": f"Bearer {self.token}"}, timeout
        )
        return status, json.loads(text or "null")

    def __call__(self, path, body=None):
        status, answer = self.call(path, body)
        assert status == 200, (path, status, answer)
        return answer


def main(case):
    """`case(net)` gives whether the product is right, and what it saw."""
    own_namespaces()
    net = Net()
    sh("mount", "--bind", net.file("resolv.conf", "nameserver 127.0.0.1\n"), "/etc/resolv.conf")
    conclude(lambda: unless_right(*case(net)), net.close)
