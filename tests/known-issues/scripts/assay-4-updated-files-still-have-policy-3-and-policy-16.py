"""On an account that 0.5.0 has made ruled, a wallet of 0.5.0 pays a proposal that was ended.

--control runs `policy upgrade` first. TALLY_0_5 must name release 0.5.0.
"""

import json
import os

from labs.common import CONTROL, need
from labs.rollout_net import NEW, main, run

OLD = os.environ["TALLY_0_5"]


def role(name, power, *keys, **more):
    return {"name": name, "power": power, "keys": list(keys), **more}


def file(net, contents):
    path = net.root / os.urandom(4).hex()
    path.write_text(contents if isinstance(contents, str) else json.dumps(contents))
    return path


def plain(program, *words, stdin=""):
    return json.loads(run(program, "wallet", "--json", *words, stdin=stdin).stdout.splitlines()[-1])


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
    earlier = net.wallet("earlier", program=OLD, phrase=owner.phrase)
    earlier("policy", "set", file(net, {"roles": roles}))
    kit = file(net, owner("policy", "kit")["kit"])

    def on(program, name, *words, **how):
        return run(program, "wallet", "--json", "-w", net.root / name, *words, **how)

    for program, name, member in (NEW, "ann", ann), (OLD, "bo", bo):
        on(program, name, "join", kit, f"--network={net.dir}/client.json", stdin=member["phrase"])
    CONTROL and owner("policy", "upgrade")
    van = file(
        net,
        json.loads(
            on(NEW, "ann", "propose", "--key=van", "pay", dealer.address, 2500, check=False).stdout
        )["proposal"],
    )
    for it in roles[:1], roles:
        owner("policy", "set", file(net, {"roles": it}))
    done = on(OLD, "bo", "approve", van, check=False)
    paid = dealer("balance")["unclaimed"]
    return (
        paid > 0,
        f"approving the ended proposal exited with {done.returncode}, and the dealer has {paid}",
    )


main(case)
