"""The notary has a folder of its own, which is not mounted during a forced resume. It is then
mounted again machine by machine, and the leader's is the last. A link stands for each machine's
mount. With --control the leader's is the first."""

import time

from labs.common import CONTROL, came_about, need, say
from labs.rescue_net import main, serves, text


def case(net):
    desk = net.root / "desk"
    (notary := net.root / "notary").mkdir()
    net.init(store=[net.store, "--notary", notary])

    def mount(replica, target):
        (point := net.root / f"mount-{replica}").unlink(missing_ok=True)
        target.mkdir(exist_ok=True)
        point.symlink_to(target)
        return str(point)

    for replica in net.all("replica"):
        config = net.hosts / replica / "node.toml"
        config.write_text(config.read_text().replace(str(notary), mount(replica, notary)))
    net.start().ready()
    bank, thief = net.issuer(), net.wallet("thief")
    bank("pay", thief.address, 500, "--key", "a")
    thief("claim")
    net.op("credential issue officer", "--out", desk)
    net.op(
        "control", "ceiling", 10**9
    )  # With a control in the kept blocks, rescue-14 plays no part.
    net.snapshot()
    frozen = text(net.op("control", "freeze", thief.address, dir=desk))
    came_about("not yet witnessed" not in frozen, "the notary did not get the freeze")
    time.sleep(2)
    net.roll_back()
    for it in net.all("replica"):
        mount(it, net.root / f"bare-{it}")
    net.start()
    say(text(net.op("backup resume", "--force")))
    need(serves(net, 60), "the network does not serve")
    time.sleep(12)
    for replica in sorted(net.all("replica"), key=lambda it: net.status(it)["leader"] != CONTROL):
        mount(replica, notary)
        time.sleep(6)
    time.sleep(19)
    say("alarms:", {it: alarm[:60] for it, alarm in net.alarms().items()})
    need(bank.attempt("mint", 1).returncode == 0, "the network does not serve")
    paid = thief.attempt("--give-up", 6, "--timeout", 6, "pay", bank.address, 500, "--key", "x")
    return (
        paid.returncode == 0,
        f"the frozen account {'PAID' if paid.returncode == 0 else 'could not pay'} 25 s "
        f"after the notary was back",
    )


main(case)
