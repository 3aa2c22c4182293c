"""Dispatchers that run through a resume keep the lost chain's register, and refuse every new
prover key.

The replicas' disks and their store go back to one snapshot, so the operator resumes with
--force. With --control the lost blocks hold no change to the register."""

import os
import time

from labs.common import CONTROL, copy, say
from labs.rescue_net import HOST, main, text


def case(net):
    net.init().start().ready()
    bank, desk, replicas = net.issuer(), net.root / "desk", net.all("replica")
    net.op("credential issue officer", "--out", desk)
    volumes = [net.store] + [net.hosts / it for it in replicas]
    net.kill(*replicas)
    for volume in volumes:
        copy(volume, net.root / "snapshot" / volume.name)
    net.start().ready()
    for _ in range(0 if CONTROL else 8):  # An officer's daily work.
        net.op("control", "freeze", os.urandom(32).hex(), dir=desk)
    time.sleep(2)

    net.kill(*replicas)
    for volume in volumes:
        copy(net.root / "snapshot" / volume.name, volume)
    net.start()
    say(text(net.op("backup resume", "--force")))
    net.ready()
    bank("mint", 1)

    say(text(net.op("credential issue prover", "--host", HOST, "--first-port", net.first_port)))
    net.deploy("prover-1")
    net.start("prover-1")
    time.sleep(3)
    say(text(net.op("credential revoke", "prover-0")))
    net.kill("prover-0")
    status = net.op("status", "--wait", 30, check=False)
    say(status.stdout)
    say("the new prover's log ends:", (net.root / "prover-1.log").read_text()[-300:])
    minted = bank.attempt("--give-up", 10, "--timeout", 10, "mint", 2)
    say(text(minted)[:300])
    return minted.returncode != 0, (
        f"30 s after a new prover was issued, a payment "
        f"{'commits' if minted.returncode == 0 else 'FAILS'}; "
        f"status says {status.stdout.splitlines()[0]!r}"
    )


main(case)
