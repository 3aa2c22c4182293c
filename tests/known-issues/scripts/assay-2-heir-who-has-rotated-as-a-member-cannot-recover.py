"""A partner who has once rotated the account is its heir, and `recover start` refuses her.

--control leaves her rotation out.
"""

import json
import os
import time

from labs.common import CONTROL, need
from labs.rollout_net import NEW, main, run, text, within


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
    net.init(NEW).start().ready()
    bank, owner = net.issuer(), net.wallet("owner")
    bank("pay", owner.address, 10_000)
    owner("claim")
    guardian, ann = plain(NEW, "member", "new"), plain(NEW, "member", "new")
    roles = [
        role("partners", "govern", "self", ann["key"]),
        role("bank", "recover", guardian["key"]),
    ]
    owner("policy", "set", file(net, {"recovery_delay_seconds": 1, "roles": roles}))
    kit = file(net, owner("policy", "kit")["kit"])

    def anns(*words):
        return plain(NEW, "-w", net.root / "ann.wallet", *words, stdin=ann["phrase"])

    anns("join", kit, f"--network={net.dir}/client.json")
    if not CONTROL:
        anns("rotate")
    policy = anns("policy", "show")["policy"]
    policy["roles"][0]["threshold"] = 2
    anns("policy", "set", file(net, policy))
    # Her partner has now lost both phone and phrase.
    started = start_recovery(net, NEW, kit, ann, guardian)
    if started.returncode:
        return (
            True,
            f"with the guardian's approval, `recover start` exited with "
            f"{started.returncode}: {text(started)[:200]}",
        )

    def finish():
        return run(
            NEW,
            "wallet",
            "--json",
            "-w",
            net.root / "heir.wallet",
            "recover",
            "finish",
            stdin=ann["phrase"],
            check=False,
        )

    need(
        within(90, lambda: time.sleep(2) or "too_soon" not in text(finish())),
        "the delay never ended",
    )
    done = finish()
    return (
        done.returncode != 0,
        f"`recover finish` exited with {done.returncode}: {text(done)[:100]}",
    )


main(case)
