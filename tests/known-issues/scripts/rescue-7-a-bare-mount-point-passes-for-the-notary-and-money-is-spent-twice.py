"""Replicas fill the bare mount point of a notary that has a folder of its own, and later believe
that copy.

The real notary is never rolled back, and holds the lost blocks' tips. Renames stand for
mounting. With --control the mount was never missing before the rollback."""

import time

from labs.common import CONTROL, came_about, need, say
from labs.rescue_net import main, serves, spend_again


def case(net):
    point, volume, bare = net.root / "notary", net.root / "volume", net.root / "under-the-mount"
    point.mkdir()
    bare.mkdir()

    def unmount():
        return (point.rename(volume), bare.rename(point))

    def mount():
        return (point.rename(bare), volume.rename(point))

    net.init(store=[net.store, "--notary", point]).start().ready()
    bank, payer, first, second = net.issuer(), *map(net.wallet, ["payer", "first", "second"])
    bank("pay", payer.address, 500, "--key", "a")
    payer("claim")

    if not CONTROL:
        unmount()
        time.sleep(12)
        say("alarms after 12 s with no notary mounted:", net.alarms())
        mount()
    net.snapshot()
    paid = payer("pay", first.address, 500, "--key", "first")
    time.sleep(12)
    tip = max(
        int(it.name.split("-")[1]) for it in point.glob("*/notary/tips/*") if "#" not in it.name
    )
    came_about(tip > paid["height"], "the notary did not get the payment's block")

    net.roll_back()
    unmount()  # The replicas start before the mount is there.
    net.start()
    serves(net, 10)
    mount()
    time.sleep(15)
    if not serves(net, 3):
        need("resume" in str(net.alarms()), "the network neither serves nor asks for a resume")
        return False, "the rollback was noticed, and the replicas wait for a resume"
    again, losses = spend_again(net, payer, second, 500)
    return not losses, (
        f"the same 500 were PAID TWICE, in blocks {paid['height']} and {again}, 15 s after "
        f"the real notary "
        f"was mounted again; alarms: {len(net.alarms())}; losses in the audit: {len(losses)}"
    )


main(case)
