"""A file that 0.5.0 has used is opened in the new program, and pays a proposal that was ended.

--heir shows a vetoed heir who is told that it has the account. --not-updated approves with 0.5.0.
--control uses the new program throughout.
TALLY_0_5 must name release 0.5.0.
"""

import json
import os
import sys

from labs.common import CONTROL, need
from labs.rollout_net import NEW, main, run, text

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
    net.init(NEW).start().ready()
    bank, owner, dealer = net.issuer(), net.wallet("owner"), net.wallet("dealer")
    bank("pay", owner.address, 10_000)
    owner("claim")
    ann, bo = plain(NEW, "member", "new"), plain(NEW, "member", "new")
    roles = [
        role("me", "govern", "self"),
        role("buyers", "pay", ann["key"], bo["key"], threshold=2),
    ]
    owner("policy", "set", file(net, {"roles": roles}))
    kit, before = file(net, owner("policy", "kit")["kit"]), NEW if CONTROL else OLD

    def on(program, name, *words, **how):
        return run(program, "wallet", "--json", "-w", net.root / name, *words, **how)

    for program, name, member in (NEW, "ann", ann), (before, "bo", bo):
        on(program, name, "join", kit, f"--network={net.dir}/client.json", stdin=member["phrase"])
    van = file(
        net,
        json.loads(
            on(NEW, "ann", "propose", "--key=van", "pay", dealer.address, 2500, check=False).stdout
        )["proposal"],
    )
    for it in roles[:1], roles:
        owner("policy", "set", file(net, {"roles": it}))
    on(before, "bo", "balance")
    done = on(before if "--not-updated" in sys.argv else NEW, "bo", "approve", van, check=False)
    paid = dealer("balance")["unclaimed"]
    return (
        paid > 0,
        f"approving the ended proposal exited with {done.returncode}, and the dealer has {paid}",
    )


def vetoed_heir(net):
    need("0.5.0" in run(OLD, "--version").stdout, "TALLY_0_5 must name release 0.5.0")
    net.init(NEW).start().ready()
    bank, owner = net.issuer(), net.wallet("owner")
    bank("pay", owner.address, 10_000)
    owner("claim")
    owner("rotate", stdin=owner.phrase)
    guardian, heir = plain(NEW, "member", "new"), plain(NEW, "member", "new")
    roles = [
        role("board", "govern", "self", heir["key"], threshold=2),
        role("bank", "recover", guardian["key"]),
    ]
    owner("policy", "set", file(net, {"recovery_delay_seconds": 3600, "roles": roles}))
    kit = file(net, owner("policy", "kit")["kit"])
    need(
        start_recovery(net, NEW if CONTROL else OLD, kit, heir, guardian).returncode == 0,
        "the recovery did not start",
    )
    owner("recover", "veto")
    done = run(
        NEW,
        "wallet",
        "-w",
        net.root / "heir.wallet",
        "recover",
        "finish",
        stdin=heir["phrase"],
        check=False,
    )
    need(
        owner("policy", "show")["policy"]["roles"][0].get("threshold") == 2, "the board has changed"
    )
    return (
        done.returncode == 0,
        f"after a veto, `recover finish` exited with {done.returncode}: {text(done)[:110]}",
    )


main(vetoed_heir if "--heir" in sys.argv else case)
