"""`backup resume --also-revoke` of a stolen gateway's key tells no wallet, and leaves the
gateway listed.

With --control the operator revokes the same key with `credential revoke` after the resume."""

import json
import time

from labs.common import CONTROL, need, say
from labs.rescue_net import main, text


def case(net):
    net.init(gateways=2).start().ready()
    bank = net.issuer()
    key = next(
        it.split()[2]
        for it in net.op("credential list").stdout.splitlines()
        if it.startswith("gateway-1")
    )

    def listed():
        return json.loads((net.dir / "client.json").read_text())["gateways"]

    stolen = listed()[1]
    net.snapshot()
    bank("mint", 1)
    time.sleep(3)
    net.roll_back()
    net.start(*[it for it in net.nodes if it != "gateway-1"])
    say(text(net.op("backup resume", *([] if CONTROL else ["--also-revoke", key]))))
    if CONTROL:
        say(text(net.op("credential revoke", key)))
    need(f"revoked {key}" in text(net.op("credential list")), "the key is not revoked")
    is_told = "certificates of gateway-1" in net.op("audit").stdout
    status = net.op("status", "--wait", 15, check=False)
    say(text(status))
    return not is_told or stolen in listed() or status.returncode, (
        f"a charter tells wallets: {is_told}; client.json lists the stolen gateway: "
        f"{stolen in listed()}; status exits {status.returncode}"
    )


main(case)
