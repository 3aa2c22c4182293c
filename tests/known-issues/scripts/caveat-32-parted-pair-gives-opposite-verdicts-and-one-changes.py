"""The two servers of a pair are each refused by the other's port, as by a firewall. A request
that both know is withdrawn on one, and then paid. They meet again. `--control` leaves them in
touch."""

import contextlib
import json
import re
import select
import shutil
import socket
import threading
import time
import urllib.request
from pathlib import Path

from labs.caveat_net import DIRECT, HOST, main, within
from labs.common import CONTROL, need

PARTED, DOORS = threading.Event(), []


def relay(port):
    DOORS.append(door := socket.create_server((HOST, port + 2)))

    def carry(near):
        with contextlib.suppress(OSError), near, socket.create_connection((HOST, port)) as far:
            while not PARTED.is_set():
                for end in select.select([near, far], [], [], 0.1)[0]:
                    if not (piece := end.recv(65536)):
                        return
                    (far if end is near else near).sendall(piece)

    def accept():
        while True:
            try:
                threading.Thread(target=carry, args=[door.accept()[0]], daemon=True).start()
            except OSError:
                time.sleep(0.1)

    threading.Thread(target=accept, daemon=True).start()
    return f"http://{HOST}:{door.getsockname()[1]}"


def case(net):
    net.up()
    a, customer, first = net.wallet("a"), net.wallet("customer", 1000), net.ports(4)
    b, ports = a.twin("b"), (first, first + 1)

    def call(port, path, body=None):
        with contextlib.suppress(OSError):
            headers = {
                "Authorization": "Bearer " + Path(f"{a.path}-token").read_text().strip(),
                "Content-Type": "application/json",
            }
            return json.load(
                DIRECT.open(
                    urllib.request.Request(
                        f"http://{HOST}:{port}{path}", body and json.dumps(body).encode(), headers
                    ),
                    timeout=30,
                )
            )
        return {}

    def wait_for(*roles):
        return need(
            within(
                30,
                lambda: sorted(call(it, "/health").get("role", "") for it in ports) == list(roles),
            ),
            f"not {roles}",
        )

    def late(port):
        return need(
            within(20, lambda: re.search(r'"late": (\w+)', json.dumps(call(port, "/v1/incoming")))),
            "no payment is listed",
        )[1]

    def verdicts():
        return [
            f"late {late(it)}, {call(it, '/v1/requests?id=order-1').get('status')}" for it in ports
        ]

    a.spawn("serve", f"--listen={HOST}:{ports[0]}", "--partner", relay(ports[1]))
    need(within(20, lambda: call(ports[0], "/v1/balance")), "the first server did not start")
    for it in ("token", "read-token"):
        shutil.copy(f"{a.path}-{it}", f"{b.path}-{it}")
    b.spawn("serve", f"--listen={HOST}:{ports[1]}", "--partner", relay(ports[0]))
    wait_for("follower", "leader")
    uri = call(ports[0], "/v1/requests", {"id": "order-1", "amount": 250})["uri"]
    if not CONTROL:
        for it in DOORS:
            it.shutdown(socket.SHUT_RDWR)
        PARTED.set()
        wait_for("alone", "alone")
    if not call(ports[0], "/v1/requests/withdrawals", {"id": "order-1"}):
        return False, "the withdrawal was not confirmed"
    time.sleep(2)
    customer("pay", uri)
    before = verdicts()
    PARTED.clear()
    for it in DOORS:
        it.listen()
    wait_for("follower", "leader")
    time.sleep(3)
    after = verdicts()
    return len({*before, *after}) > 1, f"the two servers said {before}, and later {after}"


main(case)
