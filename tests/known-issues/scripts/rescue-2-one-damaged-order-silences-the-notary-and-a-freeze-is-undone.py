"""One flipped bit in an old order at the notary hides all the sound ones, with no alarm.

A witnessed freeze is then undone by a resume. With --control no bit is flipped.
"""

import time

from labs.common import CONTROL, came_about, need, say
from labs.rescue_net import main, text


def case(net):
    net.init().start().ready()
    bank, thief, desk = net.issuer(), net.wallet("thief"), net.root / "desk"
    bank("pay", thief.address, 500, "--key", "a")
    thief("claim")
    net.op("credential issue officer", "--out", desk)
    net.op(
        "control", "ceiling", 10**9
    )  # With a control in the kept blocks, rescue-14 plays no part.
    net.snapshot()
    frozen = text(net.op("control", "freeze", thief.address, dir=desk))
    came_about("not yet witnessed" not in frozen, "the notary did not get the freeze")
    if not CONTROL:  # The first order, which every replica and the operator's folder hold too.
        order = min((net.objects() / "notary/register").glob("settled-*"))
        data = bytearray(order.read_bytes())
        data[len(data) // 2] ^= 1
        order.write_bytes(data)
    for replica in net.all("replica"):  # Each start reads every order.
        net.stop(replica)
        net.start(replica).op("status", "--wait", 10, dir=net.dir / "monitor", check=False)
    time.sleep(12)
    say("alarms before the loss:", net.alarms())

    net.roll_back()
    net.start()
    resumed = net.op("backup resume", check=False)
    say("resume:", text(resumed))
    if resumed.returncode:
        say("resume --force:", text(net.op("backup resume", "--force")))
    time.sleep(15)
    status = net.op("status", "--wait", 10, check=False)
    need(bank.attempt("mint", 1).returncode == 0, "the network does not serve")
    paid = thief.attempt("--give-up", 6, "--timeout", 6, "pay", bank.address, 500, "--key", "x")
    say("the frozen account's payment:", text(paid)[:200])
    return paid.returncode == 0, (
        f"the frozen account {'PAID' if paid.returncode == 0 else 'could not pay'} 15 s "
        f"after the resume; "
        f"status says {status.stdout.splitlines()[0]!r}"
    )


main(case)
