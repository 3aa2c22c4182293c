"""The store is lost while replica-0 is down. `adopt-store` cannot replace it, although the other
two serve.

With --control replica-2 is down instead."""

from labs.common import CONTROL, need, say
from labs.rescue_net import main, text, within


def case(net):
    net.init().start().ready()
    bank = net.issuer()
    net.kill("replica-2" if CONTROL else "replica-0")
    net.store.rename(net.root / "lost")
    net.store.mkdir()
    need(within(30, lambda: "adopt-store" in str(net.alarms())), "no alarm asks for adopt-store")
    bank("mint", 1)
    say("adopt-store:", text(net.op("backup adopt-store", check=False)))
    if within(15, lambda: list(net.store.glob("*/notary/tips/*"))):
        return False, "the notary takes tips again"
    return True, "a majority serves, but the notary STAYS EMPTY after adopt-store"


main(case)
