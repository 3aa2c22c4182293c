"""A till uses up the key that a cancel will need, and the owner can then cancel no period of the
mandate.

With --control the till's capture has an ordinary key."""

import json

from labs.common import CONTROL
from labs.wallet_net import Device, Net, main, run


def case():
    with Net() as net:
        shop, biller = net.wallet("shop", 1000), net.wallet("biller", 10)
        member, policy, kit = (
            shop("member", "new"),
            net.scratch / "policy.json",
            net.scratch / "kit",
        )
        roles = [
            {"name": "owner", "power": "govern", "keys": ["self"]},
            {"name": "till", "power": "till", "keys": [member["key"]]},
        ]
        policy.write_text(json.dumps({"roles": roles}))
        shop("policy", "set", policy, "--key=with-till")
        kit.write_text(run("wallet", f"--wallet={shop.path}", "policy", "kit").stdout)
        till = Device(net, "till")
        till("join", kit, f"--network={net.client}", stdin=member["phrase"])
        mandate = shop("mandate", "create", biller.address, 100, "--periods=6")["hold"]

        small = biller("hold", shop.address, 1, "--expires-in=1h")["hold"]
        key = (
            "sale"
            if CONTROL
            else f"release-{mandate[:32]}-{till('holds', mandate)[-1]['position']}"
        )
        till.attempt("capture", small, 1, f"--key={key}")

        policy.write_text(json.dumps({"roles": roles[:1]}))
        shop("policy", "set", policy, "--key=without-till")
        code, answer = shop.attempt("mandate", "cancel", mandate)
        statuses = [it["status"] for it in shop("holds", mandate)]
        charged = biller.attempt("mandate", "charge", mandate, "--key=may")[1]
        return set(statuses) == {"cancelled"}, (
            f"the owner's cancel exited {code} {answer['code'] if code else ''}, the periods "
            f"are {statuses}, "
            f"and the biller's charge then gave {charged.get('code', charged['status'])}"
        )


main(case)
