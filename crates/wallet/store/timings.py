"""Times what users call, small and large, on a network of its own. It prints seconds as JSON.

    python3 crates/wallet/store/timings.py target/release/tally

Provers have 64 slots and wait on a timer, unless it is given --real-proofs. With the `tally_wallet`
wheel installed, it also times Python.
"""

import argparse
import asyncio
import http.client
import importlib.util
import json
import os
import shutil
import statistics
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from functools import partial
from pathlib import Path
from typing import Any, cast

BLOCK_SECONDS = 0.125
ROUND_TRIP_SECONDS = 0.2
REPEATS = 7
NEEDS_APPROVAL = 7


class Stopwatch:
    def __init__(self, tally: str) -> None:
        self.tally = tally
        self.seconds: dict[str, float] = {}

    def run(self, *args: str, name: str | None = None, stdin: str = "") -> str:
        started = time.monotonic()
        ran = subprocess.run(
            [self.tally, *args], input=stdin.encode(), stdout=subprocess.PIPE, check=False
        )
        if ran.returncode != NEEDS_APPROVAL:
            ran.check_returncode()
        if name:
            self.seconds[name] = round(time.monotonic() - started, 3)
        return ran.stdout.decode()

    def wallet(self, file: str, *args: str, name: str | None = None, stdin: str = "") -> Any:
        return json.loads(self.run("wallet", "-w", file, *args, "--json", name=name, stdin=stdin))

    def time(self, name: str, work: Callable[[], Any]) -> Any:
        started = time.monotonic()
        result = work()
        self.seconds[name] = round(time.monotonic() - started, 3)
        return result

    def median(self, name: str, pay: Callable[[], object]) -> None:
        """A payment's wait depends on where in the block interval it starts, so these spread."""
        seconds = []
        for n in range(REPEATS):
            time.sleep(BLOCK_SECONDS * n / REPEATS)
            started = time.monotonic()
            pay()
            seconds.append(time.monotonic() - started)
        self.seconds[f"{name}, median of {REPEATS}"] = round(statistics.median(seconds), 3)


class SlowDatagrams(asyncio.DatagramProtocol):
    def __init__(self, forward: Callable[[bytes, Any], object]) -> None:
        self.forward = forward

    def datagram_received(self, data: bytes, addr: Any) -> None:
        asyncio.get_running_loop().call_later(ROUND_TRIP_SECONDS / 2, self.forward, data, addr)


async def slow_link(gateway: str) -> str:
    """An address that leads to the gateway, by TCP and UDP, over a phone's round trip."""
    loop, (host, port) = asyncio.get_running_loop(), gateway.rsplit(":", 1)

    async def copy(source: asyncio.StreamReader, sink: asyncio.StreamWriter) -> None:
        try:
            while data := await source.read(1 << 20):
                loop.call_later(ROUND_TRIP_SECONDS / 2, sink.write, data)
        except ConnectionError:
            pass
        loop.call_later(ROUND_TRIP_SECONDS, sink.close)

    async def relay(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        await asyncio.sleep(ROUND_TRIP_SECONDS)  # TCP's own handshake
        back, onward = await asyncio.open_connection(host, port)
        await asyncio.gather(copy(reader, onward), copy(back, writer))

    onward: dict[Any, Any] = {}

    async def send_on(data: bytes, phone: Any) -> None:
        if phone not in onward:
            answers = SlowDatagrams(lambda answer, _: near.sendto(answer, phone))
            made = loop.create_datagram_endpoint(lambda: answers, remote_addr=(host, int(port)))
            onward[phone] = loop.create_task(made)
        (await onward[phone])[0].sendto(data)

    place = (await asyncio.start_server(relay, host)).sockets[0].getsockname()
    calls = SlowDatagrams(lambda data, phone: loop.create_task(send_on(data, phone)))
    near, _ = await loop.create_datagram_endpoint(lambda: calls, local_addr=place)
    return f"{host}:{place[1]}"


def time_a_phone(watch: Stopwatch, transactions: int) -> None:
    loop = asyncio.new_event_loop()
    threading.Thread(target=loop.run_forever, daemon=True).start()
    network = json.loads(Path("net/client.json").read_text())
    links = (asyncio.run_coroutine_threadsafe(slow_link(it), loop) for it in network["gateways"])
    Path("slow.json").write_text(json.dumps(network | {"gateways": [it.result() for it in links]}))

    made, to = watch.wallet("phone", "new"), watch.wallet("issuer", "address")["address"]
    watch.wallet("issuer", "pay", made["address"], "1000000")
    with closing(Server(watch, "phone")) as server, ThreadPoolExecutor(64) as threads:
        # Payments that wait together would share a transaction.
        made_in: set[str] = set()
        while len(made_in) < transactions:
            payment = {"to": to, "amount": 1, "key": str(time.monotonic())}
            paid = threads.submit(server.post, "payments", payment)
            paid.add_done_callback(lambda it: made_in.add(it.result()["transaction"]))
            time.sleep(BLOCK_SECONDS * 0.8)
    name = f"restore {transactions} transactions over a slow link"
    watch.wallet(name, "restore", "--network", "slow.json", name=name, stdin=made["phrase"])
    watch.median("pay over a slow link", lambda: watch.wallet(name, "pay", to, "1"))


class Server:
    def __init__(self, watch: Stopwatch, file: str, *options: str) -> None:
        command = [watch.tally, "wallet", "-w", file, "serve", "--listen", "127.0.0.1:0", "--json"]
        self.process = subprocess.Popen([*command, *options], stdout=subprocess.PIPE)
        assert self.process.stdout
        said = json.loads(self.process.stdout.readline())
        self.host = cast(str, said["url"]).removeprefix("http://")
        self.headers = {"Authorization": "Bearer " + Path(said["token_file"]).read_text()}

    def close(self) -> None:
        self.process.terminate()
        self.process.wait()

    def post(self, path: str, body: object) -> Any:
        connection = http.client.HTTPConnection(self.host)
        connection.request("POST", f"/v1/{path}", json.dumps(body), self.headers)
        return json.load(connection.getresponse())

    def get(self, path: str) -> Any:
        connection = http.client.HTTPConnection(self.host)
        connection.request("GET", f"/v1/{path}", headers=self.headers)
        return json.load(connection.getresponse())


def time_workers(watch: Stopwatch) -> None:
    to = watch.wallet("paid by workers", "new")["address"]

    def work(worker: int) -> None:
        for batch in range(10):
            keys = (f"{worker} {batch} {n}" for n in range(250))
            answers = server.post("batches", [{"to": to, "amount": 1, "key": it} for it in keys])
            assert all(it["status"] == "committed" for it in answers)

    with closing(Server(watch, "issuer")) as server, ThreadPoolExecutor(8) as workers:
        name = "serve 20000 payments to 8 workers, in batches of 250"
        watch.time(name, lambda: list(workers.map(work, range(8))))


def time_failures(watch: Stopwatch) -> None:
    """Each failed key is voided in the ledger before it is answered."""
    to = watch.wallet("short", "new")["address"]
    watch.wallet("issuer", "pay", to, "1")
    with closing(Server(watch, "short")) as server:
        for size in (1, 100, 10_000):

            def fail(size: int = size) -> None:
                batch = [{"to": to, "amount": 2, "key": f"bill-{size}-{n}"} for n in range(size)]
                assert all(it["code"] == "overdraft" for it in server.post("batches", batch))

            watch.time(f"serve a batch of {size} overdrafts", fail)


def time_look_ups(watch: Stopwatch, shop: str, notes: int) -> None:
    def named(what: str) -> str:
        return f"{what}, {notes}"

    watch.wallet(shop, "history", "--limit", "50", name=named("history --limit 50"))
    with closing(Server(watch, shop)) as server, ThreadPoolExecutor(16) as workers:
        oldest = server.get("incoming?limit=1")["payments"][0]["note"]
        for path in ("balance", "history", "statement", "incoming?limit=100"):
            watch.median(named(f"GET {path}"), partial(server.get, path))
        watch.median(named("GET a payment"), partial(server.get, f"payments?note={oldest}"))
        watch.median(named("POST a request"), partial(server.post, "requests", {"amount": 5}))
        terms = [{"amount": 5}] * 1000
        made = partial(workers.map, partial(server.post, "requests"), terms)
        watch.time(named("POST 1000 requests from 16 workers"), lambda: list(made()))
        watch.wallet(shop, "history", "--limit", "50", name=named("history beside serve"))


def time_commands(watch: Stopwatch, notes: int) -> None:
    def named(what: str) -> str:
        return f"{what}, {notes}"

    payer, shop, unread = named("payer"), named("shop"), named("unread")
    payers, shops = watch.wallet(payer, "new"), watch.wallet(shop, "new")
    shutil.copy(shop, unread)
    watch.wallet("issuer", "pay", payers["address"], str(100 * notes))
    watch.wallet(payer, "claim")
    rows = "".join(f"{shops['address']},100,order {n}\n" for n in range(notes))
    Path("payout.csv").write_text("address,amount,memo\n" + rows)

    watch.wallet(payer, "payout", "payout.csv", "--check", name=named("payout --check"))
    assert watch.wallet(payer, "payout", "payout.csv", name=named("payout"))["paid_now"] == notes
    assert watch.wallet(shop, "balance", name=named("first sync"))["unclaimed_notes"] == notes
    watch.wallet(shop, "balance", name=named("sync again"))
    for who, made in (("recipient", shops), ("payer", payers)):
        name = named(f"restore the {who}")
        watch.wallet(name, "restore", name=name, stdin=made["phrase"])
    claimed = watch.wallet(unread, "claim", name=named("claim before a sync"))
    assert claimed["notes"] == notes
    lines = watch.run("wallet", "-w", shop, "watch", "--once", name=named("watch --once"))
    assert lines.count("\n") == notes
    paid = watch.wallet(shop, "pay", payers["address"], "1")
    watch.median(named("pay"), lambda: watch.wallet(shop, "pay", payers["address"], "1"))
    table = watch.run("wallet", "-w", payer, "history", "--csv", name=named("history --csv"))
    assert table.count(",sent,") == notes
    time_look_ups(watch, shop, notes)

    fullest = watch.wallet(payer, "history", "--offline")[1]["height"]
    watch.run("block", "--dir", "net", str(fullest), name=named("block"))
    watch.run("account", "--dir", "net", shops["account"], name=named("account"))
    watch.run("audit", "--dir", "net", name=named("audit"))
    Path("receipt").write_text(watch.run("wallet", "-w", shop, "receipt", paid["key"]))
    watch.run("receipt", "verify", "receipt", name=named("receipt verify"))


def time_python(watch: Stopwatch, notes: int) -> None:
    from tally_wallet import Payment, Wallet, new_phrase

    wallet = Wallet.load("issuer")
    payments = (Payment(key=f"python {n}", to=wallet.address(), amount=1) for n in range(REPEATS))
    watch.median("pay from Python", lambda: wallet.pay(next(payments)))
    shop = Wallet.create("python shop", Path("net/client.json").read_text(), new_phrase())
    to = shop.address()
    rows = [Payment(key=f"row {n}", to=to, amount=1) for n in range(notes)]
    watch.time(f"pay_each from Python, {notes}", lambda: wallet.pay_each(rows))
    watch.time(f"claim from Python, {notes}", shop.claim)
    assert shop.balance().balance == notes
    watch.time(f"history from Python, {notes}", shop.history)
    watch.median(f"history_page from Python, {notes}", shop.history_page)
    watch.median(f"statement from Python, {notes}", shop.statement)
    wallet.release()
    shop.release()


def time_payments(watch: Stopwatch, sizes: list[int], transactions: int) -> None:
    if importlib.util.find_spec("tally_wallet"):
        time_python(watch, max(sizes))
    for notes in sizes:
        time_commands(watch, notes)
    time_workers(watch)
    time_failures(watch)
    time_a_phone(watch, transactions)


@contextmanager
def timing_on_a_network(tally: str, real_proofs: bool) -> Iterator[Stopwatch]:
    """Its issuer holds a billion. The times are printed at the end."""
    watch = Stopwatch(tally)
    with tempfile.TemporaryDirectory() as scratch:
        os.chdir(scratch)
        os.environ["TALLY_NETWORK"] = "net"
        command = [tally, "up", "--dir", "net"]
        command += [] if real_proofs else ["--timer-proofs", "--slots", "64"]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as network:
            try:
                assert network.stdout and "Tally is up" in network.stdout.readline()
                watch.wallet("issuer", "new", "--issuer-key", "net/operator/secrets/issuer.key")
                watch.wallet("issuer", "mint", "1000000000")
                yield watch
            finally:
                network.terminate()
                network.wait()
    print(json.dumps(watch.seconds, indent=2))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("tally", type=os.path.abspath)
    parser.add_argument("--notes", type=int, nargs="+", default=[10, 100_000])
    parser.add_argument("--transactions", type=int, default=1000)
    parser.add_argument("--real-proofs", action="store_true")
    args = parser.parse_args()
    with timing_on_a_network(args.tally, args.real_proofs) as watch:
        time_payments(watch, args.notes, args.transactions)


if __name__ == "__main__":
    main()
