"""Two keys govern a shop of version 1, and both approve its move to version 2. The last's client
gives a huge `unstamped_until`. A till then refunds a later sale. With --control the number is true.

TALLY_0_5 must name release 0.5.0."""

import json
import os
import subprocess

from harness.api import Caller
from harness.wallets import Device, issuer
from labs.common import CONTROL
from labs.member_client import EMPTY, MemberClient, new_member, policy_file
from labs.on_harness import SCRATCH, run
from labs.ruled import seed_of
from protocol.crypto import first_owner
from protocol.encoding import named_hash, option, sequence, uint


async def case(net):
    net.init(gateways=1, dispatchers=1).start().ready()
    bank, shop, customer = issuer(net), Device(net, "shop").new(), Device(net, "customer").new()
    for it in shop, customer:
        bank("pay", it.address, 1000)
        it("claim")
    owner, partner, (phrase, key) = first_owner(seed_of(shop.phrase)), new_member()[1], new_member()
    roles = ("owners", "govern", partner, owner), ("till", "till", key)
    (file := SCRATCH / "policy").write_text(policy_file(roles))
    earlier = os.environ["TALLY_0_5"], "wallet", "--json", "-w", SCRATCH / "earlier.wallet"
    network, how = f"--network={net.client}", {"check": True, "capture_output": True, "text": True}
    subprocess.run([*earlier, "restore", network], input=shop.phrase, **how)
    said = subprocess.run([*earlier, "policy", "set", file], **how).stdout
    (kit := SCRATCH / "kit").write_text(shop("policy", "kit")["kit"])
    (till := Device(net, "till"))("join", kit, network, stdin=phrase)
    last = MemberClient(Caller(net), shop, roles, 0)
    await last.read(json.loads(said)["height"])

    tip = await last.caller.tip()
    proposal = os.urandom(16) + uint(tip.clock_ms + 3_600_000, 8) + uint(0, 4)
    subject = b"\0" + named_hash("policy", last.policy) + EMPTY + bytes(8 + 8)
    subject += option(named_hash("policy", last.policy + uint(0, 8)))
    digest = named_hash("approval", last.caller.genesis.network + last.account + proposal + subject)
    await last.send(
        b"\x24\x04move",
        stamp=uint(0, 4) + digest,
        approval=proposal + sequence([b"\1" + owner.sign(digest)]),
        upgrade=uint(tip.height if CONTROL else 1 << 60, 8),
    )

    sale = customer("pay", shop.address, 70, "--return-address")
    till("claim")
    refund = till.attempt("refund", sale["note"])
    return refund.returncode != 0, f"the till's refund of a later sale: {refund.stdout[:200]}"


run(case)
