"""An approved payment that ended as unknown is dropped by the wallet's next run, and not resumed.

With --control the approver may pay alone. With --refund it is a till's refund.
"""

import sys
import time

from labs.common import came_about
from labs.policy_lib import main, must, role


def case(net, control):
    owner, dealer, (key, phrase) = (
        net.wallet("owner", 10_000),
        net.wallet("dealer", 100),
        net.member(),
    )
    sale = dealer.ok("pay", owner.address(), 100, "--return-address")["note"]
    owner.ok("claim")
    refunds = "--refund" in sys.argv
    roles = (
        [role("owner", "govern", "self"), role("till", "till", key)]
        if refunds
        else [role("board", "govern", "self", key, threshold=2)]
    )
    must(owner.set_policy(roles + [role("alone", "pay", key)] * control))
    ann = net.join("ann", owner.kit(), phrase)
    words = (
        ("refund", sale)
        if refunds
        else (
            "approve",
            net.file(owner("propose", "--key=van", "pay", dealer.address(), 100)["proposal"]),
        )
    )
    net.kill("prover-0")
    first = ann(*words, "--timeout=1")
    assert first.rc == 3, first.brief()
    net.kill("gateway-0", "gateway-1", "dispatcher-0")
    net.start().ready()
    time.sleep(3)
    came_about(dealer.worth() == 0, "the restart did not lose the attempt")
    server = ann.serve()
    time.sleep(10)
    listed, got = server(f"/v1/payments?key={first['key']}"), dealer.worth()
    return (
        got != 100,
        f"after 10 s online the payee has {got} of 100, and the key reads {listed.rc} "
        f"{listed.get('code') or listed.get('status')}",
    )


main(case)
