"""Sixteen ruled accounts keep sending well-signed payments that the ledger rejects, since their
approval names an era that has not begun. Each witness is padded to 3 MB, and `GetOutcome` has
the job promised before its block comes. They then stop, and other phones queue. It needs about 4
GB of memory. `--control` leaves out the padding."""

import asyncio
import os
import time

from harness.api import Caller
from labs.common import CONTROL, came_about
from labs.on_harness import run
from labs.porter_load import Phones
from labs.ruled import GOVERN, OWNER, Policy, ed, member, role, ruled, text, verdict
from protocol.crypto import Signer
from protocol.encoding import named_hash, sequence, uint
from protocol.transactions import Note


async def case(net):
    net.init(funded=600, slots=16).start().ready()
    time.sleep(12)  # Gateways that have just started promise nothing.
    phones, rejected = Phones(net, life_s=120), 0
    del phones.callers["gateway-1"]

    def lacks_standby():
        return net.status("gateway-0")["details"]["lacks_standby"]

    kept, until = lambda: net.status("gateway-1")["details"]["dormant_jobs"], time.monotonic() + 100

    async def sender(wallet):
        nonlocal rejected
        caller, [owner], second = Caller(net), wallet.owners.values(), Signer()
        tip, policy = (
            await caller.tip(),
            Policy(wallet.address, [role("owner", GOVERN, [ed(owner), ed(second)], 2)]),
        )
        made = ruled(wallet, None, owner, OWNER, tip, policy=policy)
        assert (await verdict(caller, made.job))[0] == "committed"
        wallet.state, rules = made.state, made.rules
        subject = (
            b"\0"
            + named_hash("policy", policy.encode())
            + sequence([b"".join(wallet.address) + uint(1, 8) + text("")])
            + bytes(17)
        )
        unused = Note(
            wallet.account, 1, bytes(16), "x" * (1 if CONTROL else 3_100_000)
        ).encode() + bytes(8 + 4 + 1 + 4)
        while time.monotonic() < until and kept() < 720 and not (kept() > 600 and lacks_standby()):
            proposal = os.urandom(16) + b"\xff" * 12
            digest = named_hash(
                "approval", caller.genesis.network + wallet.account + proposal + subject
            )
            made = ruled(
                wallet,
                rules,
                owner,
                member(0),
                tip,
                pays=[(Note(wallet.account, 1, os.urandom(16)), wallet.address)],
                refunds=[unused],
                approval=proposal + sequence([b"\1" + second.sign(digest)]),
                stamps=[b"\xff" * 4 + digest],
                deadline=tip.clock_ms + 3_600_000,
            )
            call = caller.call(prove=made.job)
            while await caller.outcome(made) == "accepted" or not call.done():
                await asyncio.sleep(0.02)
            rejected += 1

    await asyncio.gather(*(sender(next(phones.wallets)) for _ in range(16)))
    await asyncio.sleep(10)
    came_about(rejected > 650, "the machine was too slow for the load")
    print(
        f"{rejected} were sent. gateway-0 has {net.status('gateway-0')['details']['jobs']} "
        f"jobs, lacks_standby is {lacks_standby()}, and `tally status` exits with "
        f"{net.attempt('status').returncode}"
    )
    await phones.pay(rate=400, seconds=1)
    came_about(phones.heard.total() > 200, "the machine was too slow for the load")
    return (
        not phones.heard["accepted"],
        f"the standby keeps {kept()} jobs that have ended, and other phones in a queue then "
        f"heard {dict(phones.heard)}",
    )


run(case)
