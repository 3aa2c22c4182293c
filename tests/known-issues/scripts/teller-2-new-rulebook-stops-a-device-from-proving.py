"""After a change of rulebook, a device that proves for itself leaves its payment to the pool,
even if that is down.

With --control the rulebook stays as it is."""

import time

from labs.policy_lib import main, must


def case(net, control):
    shop, ann, key = net.wallet("shop"), net.wallet("ann", 1000), net.tmp / "device.json"
    must(net.op("credential issue device", "--account", ann.address(), "--out", key))

    def pay(name):
        return ann("pay", shop.address(), 10, "--key", name, "--device-key", key, "--on-device")

    net.kill("prover-0")
    must(pay("before"))
    if not control:
        must(net.op("tier base", "--balance-cap", 10**12))
    time.sleep(2)
    began, answer = time.time(), pay("after")
    return answer.rc != 0, f"after {time.time() - began:.1f} s the payment gave {answer.brief()}"


main(case)
