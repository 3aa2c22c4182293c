"""A veto is lost with its block, and the operator freezes the account. The owner's device watches
while the provers are away for longer than its give-up time, and for 20 s after they are back. It
then goes offline, and the account is thawed. With --control the provers stay."""

import time

from labs.caveat_net import main, role
from labs.common import CONTROL, say


def case(net):
    net.up("--timer-proofs")
    ann, guardian = net.wallet("ann", 20), net.member()
    kit = ann.set_policy(role("guardian", "recover", guardian[0]), recovery_delay_seconds=5)
    heir = net.start_recovery(kit, net.member(), guardian)
    net.snapshot()
    ann("recover", "veto")
    net.bank("mint", 1)
    net.lose_blocks()
    net.op("control freeze", ann.address)
    CONTROL or net.kill(*net.all("prover"))
    watcher = ann.spawn("--give-up", 5, "watch")
    time.sleep(12)
    CONTROL or net.start(*net.all("prover")).ready()
    net.bank("mint", 1)
    time.sleep(20)
    watcher.terminate()
    watcher.wait()
    say(ann.log()[-400:])
    net.op("control unfreeze", ann.address)
    time.sleep(2)
    finished = heir.attempt("recover", "finish", stdin=heir.phrase)
    took = finished.rc == 0 and heir.attempt("pay", net.bank.address, 20).rc == 0
    return took, f"the vetoed heir's `finish` gives {finished.text[:60]}, and it paid 20: {took}"


main(case)
