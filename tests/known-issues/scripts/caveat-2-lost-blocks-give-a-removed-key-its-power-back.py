"""Three owners shut a thief out: by a new policy, by a veto, and by a rotation. Those blocks are
lost, and the operator resumes. The thieves move before any owner's wallet is online.
`--control` takes the snapshot after the three steps."""

import time

from labs.caveat_net import main, role
from labs.common import CONTROL


def case(net):
    net.up()
    shop, ann, bo, fence = (
        net.wallet("shop", 100),
        net.wallet("ann", 20),
        net.wallet("bo", 3),
        net.wallet("fence"),
    )
    key, guardian, heir_key = net.member(), net.member(), net.member()
    clerk = net.join("clerk", shop.set_policy(role("clerk", "pay", key[0])), key[1])
    kit = ann.set_policy(role("guardian", "recover", guardian[0]), recovery_delay_seconds=15)
    heir = net.start_recovery(ann, kit, heir_key, guardian)
    stolen = bo.twin("stolen")
    CONTROL or net.snapshot()
    shop.set_policy()
    ann("recover", "veto")
    bo("rotate", stdin=bo.phrase)
    CONTROL and net.snapshot()
    net.bank("mint", 1)
    net.lose_blocks()
    time.sleep(20)
    heir.attempt("recover", "finish", stdin=heir.phrase)
    thieves = {
        "the removed clerk": (clerk, 100),
        "the vetoed heir": (heir, 20),
        "the phone that was shut out": (stolen, 3),
    }
    paid = [
        name
        for name, (it, amount) in thieves.items()
        if it.attempt("--give-up", 10, "pay", fence.address, amount).rc == 0
    ]
    return (
        paid,
        f"before the owners were online, {fence.worth()} of 123 was sent away, by: "
        f"{', '.join(paid) or 'nobody'}",
    )


main(case)
