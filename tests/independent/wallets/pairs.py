"""A shop's pair of servers, of which one at a time is killed or paused while customers pay."""

import http.client
import json
import signal
import socket
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

from wallets.town import COMMITTED, Device, expect

FUNDS, HOST, TOKEN = 10**6, "127.0.0.1", "a token that both of the servers are given"


def free_port() -> int:
    with socket.create_server((HOST, 0)) as probe:
        return int(probe.getsockname()[1])


def take_webhooks(notes: set[str]) -> int:
    class Handler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            posted = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            notes.update(payment["note"] for payment in posted["payments"])
            self.send_response(204)
            self.end_headers()

        def log_message(self, *_: Any, **__: Any) -> None:
            pass

    server = ThreadingHTTPServer((HOST, 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return server.server_port


class Pairs:
    def __init__(self, purse: Device) -> None:
        self.town, self.rng = purse.town, purse.rng
        self.customer, shop = purse.open_account(FUNDS), purse.open_account(1)
        self.devices, self.ports = (shop, shop.restored()), (free_port(), free_port())
        self.posted: set[str] = set()
        self.webhook, self.token = take_webhooks(self.posted), self.town.file(TOKEN)
        self.token.chmod(0o600)
        self.servers = [self.start(0), self.start(1)]
        self.statuses: dict[str, str] = {}
        self.notes: set[str] = set()
        self.kept = 1

    def start(self, at: int) -> subprocess.Popen[bytes]:
        places = (
            f"--listen={HOST}:{self.ports[at]}",
            f"--partner=http://{HOST}:{self.ports[1 - at]}",
        )
        hook = f"--webhook=http://{HOST}:{self.webhook}/paid"
        line = self.devices[at].line("serve", *places, hook, f"--token-file={self.token}")
        with self.devices[at].path.with_suffix(".log").open("a") as log:
            return subprocess.Popen(line, stdout=log, stderr=log)

    def ask(self, at: int, path: str, body: object = None) -> tuple[int, Any]:
        link = http.client.HTTPConnection(HOST, self.ports[at], timeout=2)
        began, headers = time.time(), {"Authorization": f"Bearer {TOKEN}"}
        try:
            link.request(
                "POST" if body else "GET", path, json.dumps(body) if body else None, headers
            )
            reply = link.getresponse()
            status, answer = reply.status, json.loads(reply.read())
        except (OSError, http.client.HTTPException):
            status, answer = 503, {}
        finally:
            link.close()
        self.town.note(began, server=at, path=path, body=body, status=status, answer=answer)
        return status, answer

    def final(self, path: str, body: object = None, *, among: tuple[int, ...] = (0, 1)) -> Any:
        while (reply := self.ask(self.rng.choice(among), f"/v1/{path}", body))[0] >= 500:
            expect(time.time() < self.town.ends, "a pair answers", path, reply)
            time.sleep(0.1)
        return reply[1]

    def wait_until_paired(self) -> None:
        while {self.ask(at, "/health")[1].get("role") for at in (0, 1)} != {"leader", "follower"}:
            expect(time.time() < self.town.ends, "two servers pair up", self.ports)
            time.sleep(0.3)

    def hurt_one(self) -> None:
        at = self.rng.randrange(2)
        time.sleep(self.rng.uniform(0, 1.5))
        if self.rng.random() < 0.5:
            self.servers[at].send_signal(signal.SIGSTOP)
            time.sleep(self.rng.uniform(0.5, 4))
            self.servers[at].send_signal(signal.SIGCONT)
        else:
            self.servers[at].kill()
            self.servers[at].wait()
            time.sleep(self.rng.uniform(0, 2))
            self.servers[at] = self.start(at)

    def sell(self) -> None:
        name, amount = self.town.name("order"), self.rng.randint(2, 100)
        link = self.final("requests", {"id": name, "amount": amount})["uri"]
        with ThreadPoolExecutor(1) as thread:
            paying = thread.submit(self.customer.final, "pay", link)
            is_withdrawn = False
            if self.rng.random() < 0.4:
                time.sleep(self.rng.uniform(0, 1))
                withdrawal = self.final("requests/withdrawals", {"id": name})
                is_withdrawn = withdrawal["status"] == "withdrawn"
            paid = paying.result()
        if paid["code"] == "repeat":
            paid = self.customer.final("pay", link, f"--key={paid['key']}")
        if paid.exit != COMMITTED:
            return self.town.count(f"sale: {paid['code']}")
        self.statuses[name] = "withdrawn" if is_withdrawn else "paid"
        self.town.count(f"sale: {self.statuses[name]}")
        self.notes.add(paid["note"])
        self.kept += amount
        if self.rng.random() < 0.4:
            refund = self.final("refunds", {"note": paid["note"], "amount": 1})
            self.kept -= refund["status"] == "committed"
            self.town.count(f"refund: {refund.get('code', 'committed')}")

    def play(self) -> None:
        self.wait_until_paired()
        with ThreadPoolExecutor(1) as thread:
            hurting = thread.submit(self.hurt_one)
            while not hurting.done():
                self.sell()

    def close(self) -> None:
        self.wait_until_paired()
        time.sleep(5)
        expect(self.posted >= self.notes, "no webhook is lost", self.notes - self.posted)
        for at in 0, 1:
            self.servers[1 - at].kill()
            self.servers[1 - at].wait()
            for name, status in self.statuses.items():
                state = self.final(f"requests?id={name}", among=(at,))
                expect(state["status"] == status, "each server keeps a request's end", at, state)
            funds = self.final("balance", among=(at,))
            expect(funds["spendable"] == self.kept, "a refund is made once", self.kept, funds)
            self.servers[1 - at] = self.start(1 - at)
            self.wait_until_paired()
        for server in self.servers:
            server.kill()
            server.wait()
