"""The owner refunds a sale in full with `tally wallet refund`. A client with the till's key then
refunds it again. `--control` has the till's own wallet make the first refund."""

import os

from harness.wallets import Device, issuer
from labs.common import CONTROL
from labs.on_harness import SCRATCH, run
from labs.ruled import TILL, Thief, mail, member, ruled, verdict
from protocol.encoding import named_hash, uint
from protocol.headers import committed_header
from protocol.transactions import Note


async def case(net):
    net.init(gateways=1, dispatchers=1).start().ready()
    bank, shop, customer = issuer(net), Device(net, "shop").new(), Device(net, "customer").new()
    bank("pay", shop.address, 5000)
    bank("pay", customer.address, 700)
    sale = customer("pay", shop.address, 700, "--return-address")["note"]
    shop("claim")
    thief, till = Thief(net, shop, TILL, 20_000), Device(net, "till")
    (kit := SCRATCH / "kit").write_text(shop("policy", "kit")["kit"])
    till("join", kit, f"--network={net.client}", stdin=thief.phrase)
    height = (till if CONTROL else shop)("refund", sale)["height"]
    print(
        "the unchanged till:",
        till.attempt("refund", sale, "--again").stdout[:60],
        till.attempt("refund", sale, 700, "--part=2").stdout[:160],
    )
    rules = await thief.read(height, sent=700, usage=[(700, 1), (0, 0)][:: -1 if CONTROL else 1])

    caller, era = thief.caller, thief.caller.genesis.era_size
    position, note = next(
        it for it in (await mail(caller, thief.wallet))[1].items() if it[1].amount == 700
    )
    spent = (
        await caller.call(
            get_nullifiers={"min_height": height, "nullifiers": [note.nullifier(position, era)]}
        )
    ).nullifiers
    tip, back = committed_header(caller.genesis, spent.tip), note.return_address
    stamp = uint(position // era, 4) + named_hash(
        "refund", note.serial + note.commitment() + uint(position, 8)
    )
    made = ruled(
        thief.wallet,
        rules,
        thief.key,
        member(1),
        tip,
        pays=[(Note(back.account, 700, os.urandom(16)), back)],
        refunds=[note.encode() + uint(position, 8) + spent.proofs[0]],
        stamps=[stamp],
    )
    said = await verdict(caller, made.job)
    assert said[0] in ("committed", "never"), said
    return (
        (has := customer.worth()) > 700,
        f"the second refund was answered `{said[0]}`, and the customer has {has} back for a "
        f"sale of 700",
    )


run(case)
