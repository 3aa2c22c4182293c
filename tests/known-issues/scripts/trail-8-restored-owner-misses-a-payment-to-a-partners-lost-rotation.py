"""Two partners govern an account. One rotates, the new address is given out, and the network
loses that block. The address is then paid, and the owner restores. With --control the lost
rotation was the owner's."""

import json

from labs.common import CONTROL
from labs.wallet_net import Device, Net, main


def case():
    with Net() as net:
        owner, partner = net.wallet("owner", 1000), Device(net, "partner")
        key = owner("member", "new")
        (file := net.scratch / "policy").write_text(
            json.dumps({"roles": [{"name": "us", "power": "govern", "keys": ["self", key["key"]]}]})
        )
        owner("policy", "set", file)
        file.write_text(owner("policy", "kit")["kit"])
        partner("join", file, f"--network={net.client}", stdin=key["phrase"])
        net.save_backup()
        lost = (
            owner("rotate", stdin=owner.phrase)
            if CONTROL
            else partner("rotate", stdin=key["phrase"])
        )["address"]
        net.resume_from_backup()
        net.bank.attempt("balance")
        net.bank("pay", lost, 500, "--key", "sale")
        funds = owner.twin("restored")("balance")
        has = funds["balance"] + funds["unclaimed"]
        return (
            has == 1500,
            f"500 were paid to the lost address, and a device that was restored afterwards "
            f"has {has} of 1500",
        )


main(case)
