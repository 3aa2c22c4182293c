"""Every machine comes up without its volumes: each node's folder is as it was deployed, and the
store is a bare mount point. The operator runs `tally status --wait` from a copy of its folder
that was saved just after `tally init`.

Renames stand for mounting. With --control the store is mounted all the time."""

import time

from labs.common import CONTROL, copy, say
from labs.rescue_net import main, text


def case(net):
    volume, spare = net.root / "volume", net.root / "spare"
    net.init()
    copy(net.dir, spare)
    net.start().ready()
    bank, shop = net.issuer(), net.wallet("shop")
    time.sleep(25)
    paid = bank("pay", shop.address, 500, "--key", "a")
    shop("claim")
    time.sleep(3)
    net.kill()
    for node in net.nodes:
        if (data := net.hosts / node / "data").exists():
            data.rename(net.root / f"{node}-data")
        copy(spare / node, net.hosts / node)

    def tips(folder):
        return sorted(
            int(it.name.split("-")[1])
            for it in folder.glob("*/notary/tips/*")
            if "#" not in it.name
        )

    say("the notary's tips:", tips(net.store))
    if not CONTROL:
        net.store.rename(volume)
        net.store.mkdir()
    net.start()
    first = net.op("status", "--wait", 20, dir=spare, check=False)
    say("status:", first.returncode, text(first)[-300:])
    if first.returncode:
        return False, f"nobody is served: {net.alarms()}"
    bank.words[-1] = net.root / "issuer-2.wallet"
    bank(
        "restore",
        "--network",
        net.dir / "client.json",
        "--issuer-key",
        net.dir / "operator/secrets/issuer.key",
    )
    return (
        True,
        f"a second chain from genesis confirmed a mint in block {bank('mint', 7)['height']}. "
        f"The first had paid in block {paid['height']}",
    )


main(case)
