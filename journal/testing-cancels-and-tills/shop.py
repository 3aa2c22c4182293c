"""A shop's file takes 25,000 sales under 0.6.0, and 100,000 more under a server that is killed.

It pays and refunds meanwhile. Every hundredth sale pays an earlier sale's request again.
"""

import hashlib
import json
import os
import random
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness.network import Network
from harness.program import TALLY, within
from harness.wallets import Device, issuer
from phones import main, run, say
from servers import Server, receiver, version

OLD, FIRST, ALL = (os.environ["TALLY_0_6"],), 25, 125


def request_of(sale: int) -> str:
    first = sale // 100 * 50 if sale % 100 == 99 else sale
    return hashlib.sha256(b"%d" % first).hexdigest()[:12]


def play(net: Network) -> None:
    bank, shop, payee = issuer(net), Device(net, "shop"), Device(net, "payee").new()
    shop.program = OLD
    to, out = shop.new().address, payee.address
    other = Device(net, "other").new()
    bank("pay", other.address, 10**6)
    payers = Server(bank), Server(other)

    def sell(thousand: int) -> None:
        sales = range(thousand * 1000, thousand * 1000 + 1000)
        link = f"tally:{to}?amount=10&refundable=1"
        batch = [{"to": f"{link}&memo={it}&id={request_of(it)}", "key": f"s{it}"} for it in sales]
        again = batch[99::100]
        del batch[99::100]
        for payer, listed in zip(payers, (batch, again), strict=True):
            assert "committed" in json.dumps(answer := payer("lists", listed)), answer

    server = Server(shop)
    list(map(sell, range(FIRST)))
    say("0.6.0", within(90, lambda: server("balance")["balance"] == FIRST * 10_000))
    server.stop()
    statement = shop.attempt("history", "--csv").stdout
    shop.program, before = (TALLY,), version(shop)
    say("version", before, "same statement", shop.attempt("history", "--csv").stdout == statement)
    shop.program = OLD
    say("0.6.0 again", len(statement), version(shop), shop("balance"))

    shop.program, (url, seen), done = (TALLY,), receiver(), threading.Event()
    server, answers = Server(shop, f"--events-webhook={url}"), []

    def pay(thread: int) -> None:
        for turn in range(10**6):
            if done.is_set():
                return
            order = {"to": out, "amount": 1, "key": f"p{thread}-{turn}"}
            path = "payments"
            if thread % 2 and seen:
                event = json.loads(next(iter(random.choice(list(seen.values())))))
                if event["type"] == "payment.received":
                    path, order = "refunds", {"note": event["data"]["note"]}
            for _ in range(2):
                answers.append((path, json.dumps(order), server(path, order)))

    with ThreadPoolExecutor(20) as pool:
        tasks = [
            pool.submit(server.kill_until, done, 3),
            *(pool.submit(pay, it) for it in range(8)),
        ]
        try:
            for start in range(FIRST, ALL, 4):
                list(pool.map(sell, range(start, start + 4)))
                time.sleep(3)
        finally:
            done.set()
        [it.result() for it in tasks]
    say("kills", server.kills, Counter((p, it.get("status", str(it))) for p, _, it in answers))
    made = Counter(
        path for path, _ in {it[:2] for it in answers if it[2].get("status") == "committed"}
    )
    due = ALL * 10_000 - made["payments"] - 10 * made["refunds"]
    within(120, lambda: server("balance")["balance"] == due)
    say(made, "due", due, server("balance"), "the payee has", payee.worth())
    events = server.events()
    within(60, lambda: len(seen) >= len(events))
    say("events", Counter(it["type"] for it in events), "posted", len(seen))
    say(
        "posted unlike the list",
        sum(seen[it["id"]] != {json.dumps(it, sort_keys=True)} for it in events),
    )
    sales = [it["data"] for it in events if it["type"] == "payment.received"]
    say("each once", sorted(int(it["memo"]) for it in sales) == list(range(ALL * 1000)))
    firsts = {}
    wrong = [
        it
        for it in sales
        if firsts.setdefault(it["request"], it["note"]) != (it["duplicate_of"] or it["note"])
    ]
    say("duplicates", len(sales) - len(firsts), "misjudged", len(wrong), wrong[:2])
    sample = random.sample(sales, 1000)
    say(
        "not found by note",
        sum(it["memo"] != server(f"payments?note={it['note']}").get("memo") for it in sample),
    )
    say(
        "not found by request",
        sum(
            firsts[it["request"]] not in json.dumps(server(f"requests?id={it['request']}"))
            for it in sample
        ),
    )
    say(server(f"payments?note={sample[0]['note']}"), server(f"requests?id={sample[0]['request']}"))
    server.stop()
    statement, shop.program = shop.attempt("history", "--csv").stdout, OLD
    before, refusal = shop.path.read_bytes(), shop.attempt("balance")
    say("version", version(shop), "0.6.0:", refusal.returncode, refusal.stdout, refusal.stderr)
    say("unchanged by it", shop.path.read_bytes() == before)
    twin = Device(net, "twin")
    twin.program = OLD
    twin("restore", f"--network={net.client}", stdin=shop.phrase)
    say("restored by 0.6.0", twin("balance"), twin.attempt("history", "--csv").stdout == statement)
    say("audit", net.attempt("audit").returncode)


async def case(net: Network) -> None:
    net.init(funded=0, slots=64).start().ready()
    await run(play, net)


main(case)
