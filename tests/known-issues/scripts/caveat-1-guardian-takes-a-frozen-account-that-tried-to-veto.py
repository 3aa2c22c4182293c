"""An account is frozen just after a guardian has begun a recovery. Its owner vetoes at once, and
keeps trying for the whole delay. The heir takes the account as the freeze is lifted. `--control`
leaves the freeze out."""

import time

from labs.caveat_net import main, role
from labs.common import CONTROL, say

DELAY = 15


def case(net):
    net.up()
    owner, fence, guardian = net.wallet("owner", 1000), net.wallet("fence"), net.member()
    kit = owner.set_policy(role("guardian", "recover", guardian[0]), recovery_delay_seconds=DELAY)
    heir_key = net.member()
    heir = net.start_recovery(kit, heir_key, guardian)
    ready = time.monotonic() + DELAY + 7
    CONTROL or net.op("control freeze", owner.address)
    while (
        veto := owner.attempt("--give-up", 5, "--timeout", 5, "recover", "veto")
    ).rc and time.monotonic() < ready:
        time.sleep(1)
    say("the last veto:", veto.text[:250])
    time.sleep(max(0, ready - time.monotonic()))
    CONTROL or net.op("control unfreeze", owner.address)
    time.sleep(1)
    finish = heir.attempt("recover", "finish", stdin=heir.phrase)
    finish.rc or heir.attempt("pay", fence.address, 1000)
    taken = fence.worth()
    return (
        taken,
        f"the owner's veto exited with {veto.rc}, the heir's finish with {finish.rc} "
        f"({finish.get('code')}), and the heir sent away {taken} of 1000",
    )


main(case)
