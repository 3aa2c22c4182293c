"""A second copy of the operator's folder issues a gateway, and is never upgraded. The first copy
finishes the upgrade. `--control` upgrades the second copy too."""

from labs.common import CONTROL, copy, need
from labs.rollout_net import NEW, OLD, main, text, within


def case(net):
    net.init(OLD).start().ready()
    gateway = net.issue("gateway", second := copy(net.dir, net.root / "second"))
    net.ready(dir=second).roll(NEW)
    net.op("upgrade")
    if CONTROL:
        net.op("upgrade", dir=second)

    def serves():
        return net.status(gateway, second).get("ready")

    need(within(60, serves), "the gateway does not serve")
    if (done := net.op("upgrade", "--finish", check=False)).returncode:
        return False, "the upgrade refused: " + text(done)
    is_out = within(20, lambda: not serves())
    return is_out, f"the upgrade finished, and {gateway} {'serves nobody' if is_out else 'serves'}"


main(case)
