"""A new account's only note is over its balance cap. A payment is refused as `over_limit`, and the
user cancels its key. With --control the account has been opened by a small note."""

from labs.caveat_net import NEW, main, run
from labs.common import CONTROL, came_about, need, own_namespaces, say


def case(net):
    net.up("--timer-proofs")
    run(NEW, "tier", "base", "--balance-cap=100", "--dir", net.dir / "operator")
    ann = net.wallet("ann", 5 if CONTROL else 0)
    net.bank("pay", ann.address, 500, "--key=large")
    order = "--timeout=10", "pay", net.bank.address, 10, "--key=tea"
    came_about((first := ann.attempt(*order)).rc != 3, "the payment ran out of time")
    need(first.get("code") == "over_limit", "the payment was not refused")
    tries = [ann.attempt("--timeout=10", "--give-up=5", "cancel", "tea") for _ in range(2)]
    say(tries[-1].text[:400])
    say("the same payment again:", ann.attempt(*order).text[:200])
    say("history:", [(it["key"], it["status"]) for it in ann("history").lines[0]])
    return tries[-1].rc == 3, f"two cancels exited with {[it.rc for it in tries]}"


own_namespaces()
main(case)
