"""A new biller's first charge waits in the pool just behind the payer's cancel. `--control`
gives the biller 1 first."""

import signal
import time

from labs.caveat_net import later, main
from labs.common import CONTROL, came_about


def race(net, round):
    member, gym = net.wallet(f"member-{round}", 1000), net.wallet(f"gym-{round}", int(CONTROL))
    mandate = member("mandate", "create", gym.address, 30, "--periods", 2, "--key", "gym")["hold"]
    gym("holds")
    net.send(signal.SIGSTOP, "prover-0")
    cancel = later(member, "mandate", "cancel", mandate)
    time.sleep(0.4)
    charge = later(
        gym.attempt,
        "--give-up",
        40,
        "--timeout",
        60,
        "mandate",
        "charge",
        mandate,
        25,
        "--key",
        "may",
    )
    time.sleep(0.4)
    net.send(signal.SIGCONT, "prover-0")
    cancel.result()
    return charge.result()


def case(net):
    net.up("--timer-proofs", "--slots=1")
    said = came_about(
        next((it for round in range(8) if (it := race(net, round)).rc), None),
        "the charge won every race",
    )
    return (
        said.took > 15,
        f"with a give-up time of 40 s the charge answered after {said.took:.0f} s, with exit "
        f"{said.rc} and the code {said.get('code')}",
    )


main(case)
