"""A wallet is killed in a write, and a sound backup is put in its place. The journal is played
into the backup.

The killed file was either just upgraded from 0.4.0, or restored from the phrase after the backup
was made. With --control it is simply a later state of the backup. It needs strace, to kill at
each sync in turn."""

import os
import subprocess

from labs.common import CONTROL
from labs.wallet_net import TALLY, Device, Net, main


def ruined_by(device, backup):
    """The syncs at which a kill makes the backup unusable, and the last error."""

    def files():
        return list(device.path.parent.glob(device.path.name + "*"))

    before, ruined, error, kills = {it: it.read_bytes() for it in files()}, [], None, 0
    for sync in range(1, 7):
        for it in files():
            it.unlink()
        for it, content in before.items():
            it.write_bytes(content)
        strace = (
            "strace",
            "-f",
            "-o",
            os.devnull,
            "-e",
            "trace=fsync",
            "-e",
            f"inject=fsync:signal=KILL:when={sync}",
        )
        kills += (
            subprocess.run(
                [*strace, TALLY, *device.words, "balance"], capture_output=True, timeout=60
            ).returncode
            == -9
        )
        device.path.write_bytes(backup)
        code, answer = device.attempt("history")
        if code != 0 or len(answer) != 7:
            ruined.append(sync)
            error = answer["error"] if code else f"{len(answer)} entries of 7"
    assert kills, "strace killed nothing"
    return ruined, error


def case():
    with Net() as net:
        to, seen = net.wallet("shop").address, {}
        for name in "upgraded", "restored":
            device = Device(net, name)
            if name == "upgraded" and not CONTROL:
                device.program = os.environ["TALLY_OLD"]
            phrase = device("new", f"--network={net.client}")["phrase"]
            net.bank("pay", device.address, 1000)
            for amount in range(1, 7):
                device("pay", to, amount)
            backup, device.program = device.path.read_bytes(), TALLY
            if name == "restored" and not CONTROL:
                device.path.unlink()
                device("restore", f"--network={net.client}", stdin=phrase)
            device("address")
            seen[name] = ruined_by(device, backup)
        return not any(ruined for ruined, _ in seen.values()), "; ".join(
            f"{name} file: "
            + (
                f'after a kill at sync {ruined} the backup gave "{error}"'
                if ruined
                else "the backup always worked"
            )
            for name, (ruined, error) in seen.items()
        )


main(case)
