"""Two servers of the issuer are killed at random, while mints, redemptions and top-ups go to either."""

import csv
import json
import os
import random
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness.network import Network
from harness.program import within
from harness.wallets import Device, issuer
from phones import main, run, say
from servers import Server, receiver, version

SECONDS = 80


def rows(device: Device) -> str:
    listed = list(csv.DictReader(device.attempt("history", "--csv").stdout.splitlines()))
    sums = Counter()
    for it in listed:
        sums[it["kind"]] += int(it["change"])
    return f"{len(listed)} rows, {dict(sums)}, ending at {listed[-1]['balance']}"


def play(net: Network) -> None:
    bank, payee, done = issuer(net), Device(net, "payee").new(), threading.Event()
    to, (url, seen), orders = payee.address, receiver(), {}
    key = f"--issuer-key={net.folder}/operator/secrets/issuer.key"
    second, old = Device(net, "second").new(key), Device(net, "old")
    servers = Server(bank, f"--events-webhook={url}"), Server(second)

    def call(thread: int) -> None:
        for turn in range(10**6):
            if done.is_set():
                return
            path = random.choice(["mints", "redemptions", "top-ups"])
            order = {
                "amount": random.choice([1, 2, random.randint(1, 9999)]),
                "key": f"{thread}-{turn}",
            }
            order |= {"to": to} if path == "top-ups" else {}
            asked = [servers[random.random() < 0.1] for _ in range(2)]
            orders[order["key"]] = path, order["amount"], [it(path, order) for it in asked]

    with ThreadPoolExecutor(130) as pool:
        tasks = [pool.submit(it.kill_until, done, 5) for it in servers]
        tasks += [pool.submit(call, it) for it in range(120)]
        time.sleep(SECONDS)
        done.set()
        [it.result() for it in tasks]
    told = Counter((p, *(it.get("status", str(it)) for it in a)) for p, _, a in orders.values())
    say("kills", [it.kills for it in servers], told)
    say("made twice", sum(all(it.get("repeat") is False for it in a) for *_, a in orders.values()))
    sums = Counter()
    for path, amount, answers in orders.values():
        sums[path] += amount * (answers[-1].get("status") == "committed")
    due = 10**9 + sums["mints"] - sums["redemptions"]
    say(sums, "the supply should be", due + sums["top-ups"], servers[0]("supply"))
    within(30, lambda: all(it("balance")["balance"] == due for it in servers))
    say("due", due, [it("balance") for it in servers], "the payee has", payee.worth())
    events = [it.events() for it in servers]
    keyed = Counter(it["data"].get("key") for it in events[0])
    say("the same events", events[0] == events[1], Counter(it["type"] for it in events[0]))
    say("orders without just one event", sum(keyed[it] != 1 for it in orders), "of", len(orders))
    say(
        "posted unlike the list",
        sum(seen[it["id"]] != {json.dumps(it, sort_keys=True)} for it in events[0]),
    )

    payee.program = old.program = (os.environ["TALLY_0_6"],)
    say(
        "a stranger's stand-in",
        payee.attempt("pay", servers[0].device.address, 1, "--memo=\ufdd0500").stdout,
    )
    time.sleep(3)
    say(servers[0]("balance"), servers[0].events()[len(events[0]) :])
    [it.stop() for it in servers]
    old.new(key)
    for device in bank, second, old:
        say(device.name, device("balance"), rows(device))
    for name, (path, amount, _) in random.sample(sorted(orders.items()), 12):
        words = {"mints": ["mint"], "redemptions": ["redeem"], "top-ups": ["pay", to]}[path]
        say(
            "0.6.0 repeats", path, old.attempt(*words, amount, f"--key={name}").stdout.strip()[:150]
        )
    say(bank("supply"), "version", version(bank))
    bank.program = old.program
    say("0.6.0 opens the file:", bank.attempt("balance"), bank.attempt("history", "--csv").stderr)
    say("audit", net.attempt("audit").returncode)


async def case(net: Network) -> None:
    net.init(funded=0, slots=64).start().ready()
    await run(play, net)


main(case)
