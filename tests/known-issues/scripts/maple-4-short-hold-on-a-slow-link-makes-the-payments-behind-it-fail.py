"""A wallet whose round trip is 0.9 s is given a hold of one second, and then two payments. No
attempt with the hold can commit in time, and the payments fail with it. In the control the hold
lasts an hour. With --old the wallet runs TALLY_OLD."""

import json
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from labs import books_lab
from labs.books_lab import HOST, Relay, Server, Wallet, main
from labs.common import CONTROL


def case(lab):
    lab.network()
    first, phone, to = lab.funded("first", 1000), Wallet(lab, "phone"), lab.bank.address
    network, far = json.loads(lab.client.read_text()), lab.dir / "far.json"
    links = [Relay(lab, int(it.split(":")[-1])) for it in network["gateways"]]
    far.write_text(json.dumps({**network, "gateways": [f"{HOST}:{it.port}" for it in links]}))
    if "--old" in sys.argv:
        books_lab.TALLY = os.environ["TALLY_OLD"]
    lab.run(
        *phone.words, "restore", f"--network={far}", stdin=first.phrase, program=books_lab.TALLY
    )
    server = Server(phone, "--give-up=20").start()
    for it in links:
        it.delay = 0.45

    def timed(path, key, **terms):
        began = time.monotonic()
        answer = server.call(path, {"to": to, "amount": 5, "key": key, **terms})[1]
        return round(time.monotonic() - began, 1), answer.get("code", answer.get("status"))

    with ThreadPoolExecutor(3) as pool:
        hold = pool.submit(timed, "/v1/holds", "h", expires_in_seconds=3600 if CONTROL else 1)
        payments = []
        for key in "p1", "p2":
            time.sleep(0.3)
            payments.append(pool.submit(timed, "/v1/payments", key))
    payments = [it.result() for it in payments]
    return any(took > 15 or end != "committed" for took, end in payments), (
        f"(seconds, answer): the hold gave {hold.result()}, and the payments {payments}"
    )


main(case)
