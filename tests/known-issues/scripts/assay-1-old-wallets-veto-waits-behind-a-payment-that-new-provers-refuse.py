"""During a recovery, a wallet of 0.5.0 pays and then vetoes. Neither commits, and the heir takes
the account.

--control leaves the payment out, and --no-upgrade the upgrade. TALLY_0_5 must name release
0.5.0."""

import json
import os
import sys
import time

from labs.common import CONTROL, came_about, need, say
from labs.rollout_net import NEW, main, run, text, within

OLD = os.environ["TALLY_0_5"]


def role(name, power, *keys, **more):
    return {"name": name, "power": power, "keys": list(keys), **more}


def file(net, contents):
    path = net.root / os.urandom(4).hex()
    path.write_text(contents if isinstance(contents, str) else json.dumps(contents))
    return path


def plain(program, *words, stdin=""):
    return json.loads(run(program, "wallet", "--json", *words, stdin=stdin).stdout.splitlines()[-1])


def start_recovery(net, program, kit, heir, guardian):
    network = f"--network={net.dir}/client.json"
    request = file(
        net, plain(program, "recover", "request", kit, network, stdin=heir["phrase"])["request"]
    )
    approved = file(
        net,
        plain(
            program,
            "recover",
            "approve",
            request,
            "--heir",
            heir["key"],
            network,
            stdin=guardian["phrase"],
        )["request"],
    )
    return run(
        program,
        "wallet",
        "-w",
        net.root / "heir.wallet",
        "recover",
        "start",
        kit,
        approved,
        network,
        stdin=heir["phrase"],
        check=False,
    )


def case(net):
    need("0.5.0" in run(OLD, "--version").stdout, "TALLY_0_5 must name release 0.5.0")
    net.init(OLD).start().ready()
    bank, owner = net.issuer(), net.wallet("owner")
    bank("pay", owner.address, 10_000)
    owner("claim")
    guardian, heir = plain(OLD, "member", "new"), plain(OLD, "member", "new")
    roles = [
        role("daily", "pay", "self", daily_amount=500),
        role("me", "govern", "self"),
        role("sister", "recover", guardian["key"]),
    ]
    owner("policy", "set", file(net, {"recovery_delay_seconds": 70, "roles": roles}))
    kit = file(net, owner("policy", "kit")["kit"])
    if "--no-upgrade" not in sys.argv:
        net.running = dict(sorted(net.running.items(), key=lambda it: "prover" not in it[0]))
        net.roll(NEW)
        net.op("upgrade", "--finish")
    need(
        start_recovery(net, net.program, kit, heir, guardian).returncode == 0,
        "the recovery did not start",
    )
    if not CONTROL:
        say(
            "pay: exit",
            owner.attempt("--timeout=13", "pay", bank.address, 5, "--key=tea").returncode,
        )
    for _ in range(2):
        veto = owner.attempt("--timeout=13", "recover", "veto")
        say("veto: exit", veto.returncode, text(veto)[:200])

    def finish():
        return run(
            net.program,
            "wallet",
            "--json",
            "-w",
            net.root / "heir.wallet",
            "recover",
            "finish",
            stdin=heir["phrase"],
            check=False,
        )

    came_about(finish().returncode, "the delay ended before the vetoes did")
    need(
        within(200, lambda: time.sleep(2) or "too_soon" not in text(finish())),
        "the delay never ended",
    )
    done = finish()
    return (
        done.returncode == 0,
        f"the owner's veto, in time, gave {text(veto)[:22]}; the heir's finish exited with "
        f"{done.returncode}: {text(done)[:90]}",
    )


main(case)
