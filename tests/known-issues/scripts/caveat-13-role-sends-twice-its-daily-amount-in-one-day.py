"""An hour into the network's second day, a client with a clerk's key sends the daily amount
twice: as day 0, and as day 1. The replicas are restarted in a time namespace, as after an outage
of that length. `--control` is three hours into the day. It needs root."""

import asyncio
import os

from harness.api import Caller
from harness.program import TALLY
from harness.wallets import Device, issuer
from labs.common import CONTROL
from labs.on_harness import run
from labs.ruled import PAY, Thief, address_of, member, ruled, verdict
from protocol.transactions import Note


async def case(net):
    net.init(gateways=1, dispatchers=1).start().ready()
    bank, shop, fence = issuer(net), Device(net, "shop").new(), Device(net, "fence").new()
    bank("pay", shop.address, 5000)
    shop("claim")
    thief, to, ahead = (
        Thief(net, shop, PAY, 100),
        address_of(fence.address),
        3600 * (27 if CONTROL else 25),
    )
    rules = await thief.read(shop("pay", bank.address, 1)["height"], sent=1, usage=[(1, 1), (0, 0)])
    net.kill(*net.running)
    net.start(
        program=(
            "unshare",
            "--time",
            f"--boottime={ahead}",
            f"--monotonic={ahead}",
            "--fork",
            "--kill-child",
            TALLY,
        )
    ).ready()
    caller, said = Caller(net), []
    await asyncio.sleep(2)
    assert 0 <= (await caller.tip()).clock_ms / 1000 - ahead < 600, (
        "the chain clock did not move on"
    )
    for day in 0, 1:
        made = ruled(
            thief.wallet,
            rules,
            thief.key,
            member(1),
            await caller.tip(),
            day=day,
            pays=[(Note(to.account, 100, os.urandom(16)), to)],
        )
        said.append((await verdict(caller, made.job))[0])
        if said[-1] == "committed":
            thief.wallet.state, rules = made.state, made.rules
    assert "committed" in said, said
    return (
        has := fence.worth()
    ) > 100, f"a role with a daily amount of 100 sent {has} within a second: {said}"


run(case)
