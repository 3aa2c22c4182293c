"""`tally wallet serve`, which is killed at random, and a receiver of its webhooks."""

import json
import random
import socket
import sqlite3
import threading
import time
import urllib.error
import urllib.request
from collections import defaultdict
from contextlib import closing
from http.client import HTTPException
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from harness.network import DIRECT
from harness.wallets import Device


class Server:
    def __init__(self, device: Device, *options: str) -> None:
        with socket.create_server(("127.0.0.1", 0)) as free:
            self.address = f"127.0.0.1:{free.getsockname()[1]}"
        self.device, self.options, self.kills = device, options, 0
        self.start()

    def start(self) -> None:
        self.child = self.device.spawn("serve", f"--listen={self.address}", *self.options)

    def stop(self) -> None:
        assert self.child.poll() is None, self.device.log.read_text()[-2000:]
        self.child.kill()
        self.child.wait()

    def kill_until(self, done: threading.Event, longest_s: float) -> None:
        while not done.wait(random.uniform(0.05, longest_s)):
            self.stop()
            self.kills += 1
            self.start()

    def __call__(self, path: str, body: object = None):
        """Repeats the call until it is answered."""
        for _ in range(1200):
            try:
                token = open(f"{self.device.path}-token").read().strip()
                data = None if body is None else json.dumps(body).encode()
                headers = {"Authorization": f"Bearer {token}"}
                call = urllib.request.Request(f"http://{self.address}/v1/{path}", data, headers)
                with DIRECT.open(call, timeout=150) as answer:
                    return json.load(answer)
            except urllib.error.HTTPError as refusal:
                if refusal.code < 500:
                    return json.load(refusal)
            except (OSError, HTTPException):
                pass
            time.sleep(0.1)
        raise TimeoutError(path)

    def events(self) -> list:
        page = self("events")
        events = page["events"]
        while (page := self(f"events?cursor={page['cursor']}"))["events"]:
            events += page["events"]
        return events


def receiver() -> tuple[str, dict]:
    """Its address, and every form in which each event came, by id."""
    seen = defaultdict(set)

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            body = self.rfile.read(length := int(self.headers["content-length"]))
            for it in json.loads(body)["events"] if len(body) == length else []:
                seen[it["id"]].add(json.dumps(it, sort_keys=True))
            self.send_response(204)
            self.end_headers()

        def log_message(self, *_: object) -> None:
            pass

    server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    server.handle_error = lambda *_: None
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}/", seen


def version(device: Device) -> int:
    with closing(sqlite3.connect(device.path)) as file:
        return file.execute("PRAGMA user_version").fetchone()[0]
