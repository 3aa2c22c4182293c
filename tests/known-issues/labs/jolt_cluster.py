"""A cluster of real processes, each on a machine of its own: a network namespace, a boot id and,
if asked, an ext4 disk.

It needs root and gcc, and builds on tests/independent/one_machine. No packet leaves the
namespaces."""

import json
import os
import shutil
import signal
import struct
import subprocess
import sys
import time
import uuid
from pathlib import Path

from harness.program import TALLY
from one_machine.disk import Disk
from one_machine.links import Links
from one_machine.tools import compiled, shell


def enter_namespaces():
    """When the script ends, so do all its processes, links and mounts."""
    if not os.environ.get("IN_OWN_NAMESPACES"):
        os.environ["IN_OWN_NAMESPACES"] = "1"
        os.execvp(
            "unshare",
            [
                "unshare",
                "--net",
                "--mount",
                "--pid",
                "--mount-proc",
                "--fork",
                "--kill-child",
                sys.executable,
                "-u",
                *sys.argv,
            ],
        )
    for name in [it for it in os.environ if it.lower().endswith("_proxy")]:
        del os.environ[name]
    shell("mount", "-t", "tmpfs", "none", "/run")


def role(name):
    return name.split("-")[0]


class Cluster:
    def __init__(
        self,
        folder,
        counts,
        init=(),
        settings=None,
        zones=3,
        one_way=(0, 0, 0),
        disks=(),
        store="folder",
        store_settings="",
    ):
        self.dir, self.home = Path(folder), Path(folder) / "net"
        self.names = [f"{kind}-{i}" for kind, count in counts.items() for i in range(count)]
        self.zone = {name: "abc"[int(name.split("-")[1]) % (zones or 1)] for name in self.names}
        self.links = Links(self.zone | {"store": "y", "client": "z"}, one_way, self.dir)
        self.running, self.crashes, self.disks, self.dark, self.env = {}, [], {}, {}, {}
        self.preload = compiled("preload", self.dir, "-shared", "-fPIC")

        def place(name):
            return self.links.address(name) + ("@" + self.zone[name] if zones else "")

        hosts = [
            f"--{kind}s=" + ",".join(map(place, self.of(kind))) for kind in counts if counts[kind]
        ]
        self.must("init", *hosts, *init)
        (self.dir / "store/bucket").mkdir(parents=True)
        (self.dir / "nodes").mkdir()
        if store == "s3":
            (self.dir / "store.toml").write_text(
                'access_key_id = "testtest"\nsecret_access_key = "testtest"\n'
            )
            self.start("store")
            self.must(
                "backup",
                "set-store",
                "s3://bucket/tally",
                "--keys",
                self.dir / "store.toml",
                "--endpoint",
                f"http://{self.links.address('store')}:9000",
            )
        elif store == "folder":
            self.must("backup", "set-store", self.dir / "store/bucket")
        for name in self.names:
            if role(name) in disks:
                self.disks[name] = Disk(self.folder(name))
            shutil.copytree(self.home / name, self.folder(name), dirs_exist_ok=True)
            config = self.folder(name) / "node.toml"
            text, more = config.read_text(), (settings or {}).get(role(name), "")
            if "[settings.store]" in text:
                text = text.replace(
                    "[settings.store]", f"[settings]\n{more}\n[settings.store]\n{store_settings}"
                )
            elif more:
                text += f"\n[settings]\n{more}\n"
            config.write_text(text)
            self.set_date(name, 0)
            self.new_boot(name)
            name in self.disks and shell("sync", "-f", self.folder(name))

    def of(self, kind):
        return [name for name in self.names if role(name) == kind]

    def folder(self, name):
        return self.dir / "nodes" / name

    def new_boot(self, name):
        (self.dir / f"nodes/{name}.boot").write_text(f"{uuid.uuid4()}\n")

    def set_date(self, name, off_by):
        file = os.open(self.dir / f"nodes/{name}.date", os.O_CREAT | os.O_WRONLY)
        os.pwrite(file, struct.pack("q", off_by), 0)
        os.close(file)

    def start(self, *names):
        for name in names:
            if name == "store":
                words = [
                    "env",
                    "MINIO_ROOT_USER=testtest",
                    "MINIO_ROOT_PASSWORD=testtest",
                    "MINIO_BROWSER=off",
                    "MINIO_UPDATE=off",
                    f"HOME={self.dir}",
                    "minio",
                    "server",
                    "--quiet",
                    "--address",
                    f"{self.links.address(name)}:9000",
                    self.dir / "store",
                ]
            else:
                words = [
                    "env",
                    *self.env.get(role(name), []),
                    f"LD_PRELOAD={self.preload}",
                    f"DATE_FILE={self.dir}/nodes/{name}.date",
                    f"BOOT_FILE={self.dir}/nodes/{name}.boot",
                    TALLY,
                    role(name),
                    "--dir",
                    self.folder(name),
                    "--supervised",
                ]
            with open(self.dir / f"{name}.log", "ab") as log:
                self.running[name] = subprocess.Popen(
                    self.links.on(name, *words), stdin=subprocess.PIPE, stdout=log, stderr=log
                )

    def kill(self, *names, number=signal.SIGKILL, patience=None):
        """Gives those that were still running after `patience`, and had to be killed."""
        children, stuck = [(name, self.running.pop(name)) for name in names], []
        for name, child in children:
            if child.poll() is not None:
                self.crashes.append((name, child.returncode, time.monotonic()))
            child.send_signal(number)
        until = patience and time.monotonic() + patience
        for name, child in children:
            try:
                child.wait(until and max(until - time.monotonic(), 0.01))
            except subprocess.TimeoutExpired:
                stuck.append(name)
                child.kill()
                child.wait()
            child.stdin.close()
        return stuck

    def tally(self, *args, timeout=120):
        return subprocess.run(
            self.links.on("client", TALLY, *args, "--dir", self.home),
            capture_output=True,
            text=True,
            timeout=timeout,
        )

    def must(self, *args):
        done = self.tally(*args)
        if done.returncode:
            raise RuntimeError(f"tally {args}: {done.stdout}{done.stderr}")
        return done.stdout

    def status(self):
        return {
            node["node"]: node for node in json.loads(self.tally("status", "--json").stdout or "[]")
        }

    def leader(self):
        return next(
            (
                name
                for name, node in self.status().items()
                if role(name) == "replica" and node.get("leader")
            ),
            None,
        )
