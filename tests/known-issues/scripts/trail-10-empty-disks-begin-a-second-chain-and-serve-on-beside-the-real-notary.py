"""Every machine comes up without its volumes: `data/` is empty, and the store is a bare mount
point. The operator runs `tally status --wait` from a copy of its folder that was saved just
after `tally init`. Then the store is mounted.

Renames stand for mounting. With --control the store is mounted all the time."""

import json
import time

from labs.common import CONTROL, copy, need, say
from labs.rescue_net import main, serves, text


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
    if not CONTROL:
        net.store.rename(net.root / "under-the-mount")
        volume.rename(net.store)
    time.sleep(20)
    say("alarms:", net.alarms(), "tips:", tips(net.store))
    if not serves(net, 3):
        need(net.alarms(), "the network neither serves nor has an alarm")
        return (
            False,
            f"nobody is served beside the real notary; the first status exited with "
            f"{first.returncode}",
        )
    funds = shop.attempt("balance")
    say("the shop:", text(funds)[:500])
    bank.words[-1] = net.root / "issuer-2.wallet"
    bank(
        "restore",
        "--network",
        net.dir / "client.json",
        "--issuer-key",
        net.dir / "operator/secrets/issuer.key",
    )
    minted = bank("mint", 7)
    losses = json.loads(net.op("audit", "--json", dir=spare).stdout)["restores"]
    return not losses, (
        f"a second chain from genesis confirmed a mint in block {minted['height']}, 20 s "
        f"after the real notary was back. "
        f"The first had paid in block {paid['height']}; losses in the audit: {len(losses)}"
    )


main(case)
