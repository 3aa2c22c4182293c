"""A stolen till claims a timely payment of a request once that has expired, and dates it an hour
later in its annex. A resume gives up the payment's block before the owner's device has read either.
With --control the surviving replica has fetched every block, so there is none to give up."""

import asyncio
import base64
import contextlib
import json
import time
from types import SimpleNamespace

from harness.api import Caller
from labs.common import CONTROL, came_about
from labs.holes import close_hole, lose_the_others, open_hole, start
from labs.member_client import MemberClient, new_member, policy_file
from labs.rescue_net import main
from labs.ruled import seed_of
from protocol.crypto import first_owner
from protocol.encoding import uint
from protocol.pages import proved_page

MARK = "\ufdd0".encode()
LIFE_S = 20


def caller(net):
    public = json.loads((net.dir / "client.json").read_text())
    address = net.nodes["gateway-0"]["host"], net.nodes["gateway-0"]["port"]
    cleanup = contextlib.AsyncExitStack()
    return Caller(SimpleNamespace(public=public, address=lambda _: address, cleanup=cleanup))


def redated(note, header):
    """The extension by which a device tells the others of a note from a receipt."""
    dates = header.height, header.time_ms + 3_600_000, header.clock_ms
    told = b"\0" + b"".join(uint(it, 8) for it in dates) + note.encode()[32:]
    text = base64.b64encode(told).rstrip(b"=")
    keys = [MARK + text[at : at + 61] for at in range(0, len(text), 61)]
    return b"".join(bytes([8, len(it)]) + it for it in keys)


async def case(net):
    bank, shop = start(net), net.wallet("shop")
    bank("pay", shop.address, 1000)
    shop("claim")
    roles = (
        ("owner", "govern", first_owner(seed_of(shop.phrase))),
        ("till", "till", new_member()[1]),
    )
    (file := net.root / "policy").write_text(policy_file(roles))
    thief = MemberClient(caller(net), shop, roles, 1)
    await thief.read(shop("policy", "set", file)["height"])

    open_hole(net)
    link = shop("request", 70, "--id=order-17", f"--expires-in={LIFE_S}")["uri"]
    expired_by = time.time() + LIFE_S + 2
    asked = {"tag": thief.own.mailbox(), "min_height": bank("pay", link)["height"]}
    page = proved_page(thief.caller.genesis, (await thief.caller.call(get_notes=asked)).notes)
    close_hole(net, bank, fetches=CONTROL)
    note, _, block = thief.last_of(page)
    time.sleep(max(0, expired_by - time.time()))
    await thief.send(redated(note, block.header), page=page)
    time.sleep(3)
    lose_the_others(net)

    seen = shop("request-status", "order-17")
    came_about(seen["payments"], "the owner's device has not seen the payment")
    return seen["status"] != "paid", f"the request that was paid in time reads `{seen['status']}`"


main(lambda net: asyncio.new_event_loop().run_until_complete(case(net)))
