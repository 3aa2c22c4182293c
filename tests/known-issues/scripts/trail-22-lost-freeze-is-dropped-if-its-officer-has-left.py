"""An officer freezes an account, and the notary has that. The machines are rolled back while the
store is away, and the operator resumes with --force. It revokes the officer, who has left, and
then the store returns.

With --control the officer is not revoked."""

import time

from labs.common import CONTROL, came_about, need, say
from labs.rescue_net import main, serves, text


def case(net):
    away, desk = net.root / "away", net.root / "desk"
    net.init().start().ready()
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
    net.store.rename(away)
    net.store.mkdir()
    net.start()
    say(text(net.op("backup resume", "--force")))
    need(serves(net, 60), "the network does not serve")
    if not CONTROL:
        say(text(net.op("credential revoke", "officer-0")))
    net.store.rename(net.root / "bare")
    away.rename(net.store)
    time.sleep(25)
    say("alarms:", net.alarms())
    need(bank.attempt("mint", 1).returncode == 0, "the network does not serve")
    paid = thief.attempt("--give-up", 6, "--timeout", 6, "pay", bank.address, 500, "--key", "x")
    return (
        paid.returncode == 0,
        f"the frozen account {'PAID' if paid.returncode == 0 else 'could not pay'} 25 s "
        f"after the notary was back",
    )


main(case)
