"""A small network, wallets, `serve` processes, relays and a webhook receiver, all on loopback."""

import contextlib
import http.client
import http.server
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import tempfile
import threading
import time
import urllib.parse
from pathlib import Path

from labs.common import conclude

TALLY = os.environ["TALLY"]
HOST = "127.0.0.1"


def within(seconds, look, pause=0.05):
    """The first true value, or else the last."""
    end = time.monotonic() + seconds
    while not (value := look()) and time.monotonic() < end:
        time.sleep(pause)
    return value


def until(look, seconds=60, what="a step of the setup"):
    value = within(seconds, look)
    assert value, f"waited {seconds} s for {what}"
    return value


def free_ports(count):
    for _ in range(200):
        first, held = random.randrange(11000, 31000), []
        try:
            for port in range(first, first + count):
                for kind in socket.SOCK_STREAM, socket.SOCK_DGRAM:
                    held.append(socket.socket(type=kind))
                    held[-1].bind((HOST, port))
            return first
        except OSError:
            pass
        finally:
            for it in held:
                it.close()
    raise RuntimeError("no free ports")


class Lab:
    def __init__(self):
        self.dir = Path(tempfile.mkdtemp(prefix="books-"))
        self.children, self.nodes, self.undo = [], {}, []
        self.client = self.dir / "net/client.json"
        self._port = free_ports(60)

    def port(self, count=1):
        self._port += count
        return self._port - count

    def spawn(self, log, *line):
        with open(self.dir / f"{log}.log", "ab") as out:
            child = subprocess.Popen(
                [*map(str, line)], stdin=subprocess.PIPE, stdout=out, stderr=out
            )
        self.children.append(child)
        return child

    def run(self, *words, stdin="", check=True, program=TALLY):
        done = subprocess.run(
            [program, *map(str, words)], input=stdin, capture_output=True, text=True, timeout=200
        )
        assert not check or done.returncode == 0, done
        return done

    def network(self, *options):
        counts = {"replica": 3, "gateway": 2, "dispatcher": 2, "prover": 1}
        hosts = [f"--{role}s={','.join([HOST] * n)}" for role, n in counts.items()]
        self.run(
            "init",
            f"--dir={self.dir}/net",
            *hosts,
            f"--first-port={self.port(16)}",
            "--slots=16",
            "--timer-proofs",
            "--work-rounds=1000",
            *options,
        )
        self.listed = {
            it["node"]: it for it in json.loads((self.dir / "net/operator/nodes.json").read_text())
        }
        self.start(*self.listed)
        self.run("status", f"--dir={self.dir}/net", "--wait=90")
        self.bank = Wallet(self, "bank").new(
            f"--issuer-key={self.dir}/net/operator/secrets/issuer.key"
        )
        self.bank("mint", 10**12)
        return self

    def all(self, role):
        return [it for it in self.listed if it.startswith(role)]

    def start(self, *nodes):
        for node in nodes:
            self.nodes[node] = self.spawn(
                node, TALLY, node.split("-")[0], f"--dir={self.dir}/net/{node}", "--supervised"
            )

    def kill(self, *nodes):
        for node in nodes:
            self.nodes[node].kill()
            self.nodes.pop(node).wait()

    def save_backup(self):
        time.sleep(1)
        self.nodes["replica-0"].terminate()
        self.nodes.pop("replica-0").wait()
        self.run("backup", "save", f"--dir={self.dir}/net/replica-0", f"--store={self.dir}/saved")
        self.start("replica-0")
        self.run("status", f"--dir={self.dir}/net", "--wait=90")

    def lose_blocks(self):
        """By docs/recovery.md, the network goes on from the saved backup."""
        self.kill(*self.nodes)
        for replica in self.all("replica"):
            shutil.rmtree(self.dir / "net" / replica / "data")
            self.run(
                "backup", "restore", f"--dir={self.dir}/net/{replica}", f"--store={self.dir}/saved"
            )
        self.start(*self.listed)
        until(
            lambda: (
                self.run(
                    "backup", "resume", "--give-up-backups", f"--dir={self.dir}/net", check=False
                ).returncode
                == 0
            )
        )
        self.run("status", f"--dir={self.dir}/net", "--wait=90")

    def funded(self, name, amount=10**9):
        wallet = Wallet(self, name).new()
        self.bank("pay", wallet.address, amount, "--key", f"fund-{name}")
        wallet("claim")
        return wallet

    def close(self):
        for step in reversed(self.undo):
            with contextlib.suppress(Exception):
                step()
        for child in self.children:
            child.kill()
        for child in self.children:
            child.wait()
        shutil.rmtree(self.dir, ignore_errors=True)


class Wallet:
    """A wallet file in a folder of its own, which stands for one machine."""

    def __init__(self, lab, name):
        self.lab, self.name, self.folder = lab, name, lab.dir / name
        self.folder.mkdir(exist_ok=True)
        self.path = self.folder / "tally.wallet"
        self.words = ["wallet", "--json", f"--wallet={self.path}"]

    def new(self, *options, client=None):
        made = self("new", f"--network={client or self.lab.client}", *options)
        self.phrase, self.address = made.get("phrase"), made["address"]
        return self

    def restore(self, other, client=None):
        self("restore", f"--network={client or self.lab.client}", stdin=other.phrase)
        self.phrase, self.address = other.phrase, other.address
        return self

    def attempt(self, *words, stdin=""):
        return self.lab.run(*self.words, *words, stdin=stdin, check=False)

    def lines(self, *words, stdin=""):
        return [
            json.loads(it)
            for it in self.lab.run(*self.words, *words, stdin=stdin).stdout.splitlines()
        ]

    def __call__(self, *words, stdin=""):
        return self.lines(*words, stdin=stdin)[0]


class Server:
    TOKEN, READ_TOKEN, SECRET = "a1" * 32, "b2" * 32, "whsec_" + "Q" * 43 + "="

    def __init__(self, wallet, *options):
        self.wallet, self.lab, self.options = wallet, wallet.lab, list(options)
        self.port, self.process, self.prefix = wallet.lab.port(), None, []
        self.url = f"http://{HOST}:{self.port}"

    def start(self, wait=True):
        for suffix, text in (
            ("-token", self.TOKEN),
            ("-read-token", self.READ_TOKEN),
            ("-webhook-secret", self.SECRET),
        ):
            file = Path(f"{self.wallet.path}{suffix}")
            if not file.exists():
                file.touch(0o600)
                file.write_text(text)
        self.process = self.lab.spawn(
            self.wallet.name,
            *self.prefix,
            TALLY,
            *self.wallet.words,
            "serve",
            f"--listen={HOST}:{self.port}",
            *self.options,
        )
        if wait:
            until(
                lambda: self.call("/health")[0] == 200 or not self.runs, what="the server to start"
            )
        return self

    @property
    def runs(self):
        return self.process is not None and self.process.poll() is None

    @property
    def log(self):
        return (self.lab.dir / f"{self.wallet.name}.log").read_text()

    def stop(self, how=signal.SIGTERM):
        self.process.send_signal(how)
        self.process.wait(60)

    def kill(self):
        self.stop(signal.SIGKILL)

    def call(self, path, body=None, timeout=60, **query):
        """The HTTP status and the JSON. The status is 0 if there was no answer."""
        link = http.client.HTTPConnection(HOST, self.port, timeout=timeout)
        query = {k: v for k, v in query.items() if v is not None}
        path += "?" + urllib.parse.urlencode(query) if query else ""
        try:
            link.request(
                "GET" if body is None else "POST",
                path,
                None if body is None else json.dumps(body),
                {"Authorization": f"Bearer {self.TOKEN}"},
            )
            answer = link.getresponse()
            text = answer.read().decode()
        except (OSError, http.client.HTTPException) as error:
            return 0, {"error": repr(error)}
        finally:
            link.close()
        try:
            return answer.status, json.loads(text)
        except ValueError:
            return answer.status, {"text": text}

    def __call__(self, path, body=None, **query):
        status, answer = self.call(path, body, **query)
        assert status == 200, (path, status, answer)
        return answer

    @property
    def role(self):
        return self.call("/health", timeout=5)[1].get("role")


def pair(first, second, *options, relayed=False):
    """Two servers that name each other, not yet started. With `relayed`, each has `link`, by
    which it calls the other."""
    servers = Server(first, *options), Server(second, *options)
    for one, other in servers, servers[::-1]:
        one.link = Relay(one.lab, other.port) if relayed else other
        one.options.append(f"--partner=http://{HOST}:{one.link.port}")
    return servers


def settled(leader, follower, seconds=60):
    until(
        lambda: (leader.role, follower.role) == ("leader", "follower"), seconds, "the pair to form"
    )


class Relay:
    """TCP to one of the lab's own ports. `cut` holds all bytes, `rate` is in bytes a second each
    way, and `delay` in seconds."""

    def __init__(self, lab, target):
        self.port, self.target, self.cut, self.rate, self.delay = lab.port(), target, False, None, 0
        self.listener = socket.create_server((HOST, self.port), backlog=512)
        threading.Thread(target=self._accept, daemon=True).start()

    def _accept(self):
        while True:
            near, _ = self.listener.accept()
            try:
                far = socket.create_connection((HOST, self.target))
            except OSError:
                near.close()
                continue
            for ends in (near, far), (far, near):
                ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self._copy, args=ends, daemon=True).start()

    def _copy(self, source, sink):
        try:
            while piece := source.recv(4096 if self.rate else 1 << 16):
                if self.cut:
                    while self.cut:
                        time.sleep(0.02)
                    break
                if self.delay or self.rate:
                    time.sleep(self.delay + (len(piece) / self.rate if self.rate else 0))
                sink.sendall(piece)
        except OSError:
            pass
        for end in source, sink:
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)
        source.close()


class Hook:
    """Takes webhooks while `answer` is 200."""

    def __init__(self, lab):
        self.posts, self.answer, hook = [], 200, self

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_POST(self):
                body, answer = (
                    json.loads(self.rfile.read(int(self.headers["content-length"]))),
                    hook.answer,
                )
                if answer == 200:
                    hook.posts.append(
                        {
                            **body,
                            "id": self.headers["webhook-id"],
                            "at": time.time(),
                            "path": self.path,
                        }
                    )
                self.send_response(answer)
                self.send_header("content-length", "0")
                self.end_headers()

            def log_message(self, *_):
                pass

        server = http.server.ThreadingHTTPServer((HOST, lab.port()), Handler)
        server.handle_error = lambda *_: None
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.option = f"--webhook=http://{HOST}:{server.server_address[1]}/paid"

    @property
    def payments(self):
        return [it for post in list(self.posts) for it in post["payments"]]

    def has(self, note):
        return any(it["note"] == note for it in self.payments)


def now_ms():
    return int(time.time() * 1000)


def utc(ms):
    return time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(ms // 1000)) + f".{ms % 1000:03}"


def main(case):
    """`case(lab)` gives whether the bug showed, and what it saw."""
    lab = Lab()
    conclude(lambda: case(lab), lab.close)
