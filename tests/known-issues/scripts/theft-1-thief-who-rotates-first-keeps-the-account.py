"""A thief has the owner key that a phone holds, and gives the account a key of his own before
the owner rotates. She then tries to get it back with her phrase. With `--control` she acts
first."""

import json

from harness.api import Caller, accounts, payment
from harness.program import tally
from harness.wallets import Device
from labs.common import CONTROL
from labs.on_harness import run
from labs.ruled import seed_of, verdict
from protocol.crypto import first_owner


async def case(net):
    phrase = json.loads(tally("wallet", "--json", "member", "new").stdout)["phrase"]
    net.owners = [first_owner(seed_of(phrase))]
    (funded := net.scratch / "funded").write_text(net.owners[0].public.hex() + "\n")
    net.init(f"--fund={funded}", "--opening-balance=1000000", funded=0).start().ready()
    owner, caller, (stolen,) = Device(net, "owner"), Caller(net), accounts(net)
    owner("restore", f"--network={net.client}", stdin=phrase)
    assert owner.worth() == stolen.state.balance
    if not CONTROL:
        await caller.commit(
            payment(stolen, await caller.tip(), pays=[], new_owner=stolen.another_owner())
        )
    rotated = tally(
        "wallet", f"--wallet={owner.path}", "--timeout=60", "rotate", stdin=phrase, check=False
    )
    said, _ = await verdict(caller, caller.job(payment(stolen, await caller.tip())))
    return (
        said == "committed",
        f"the owner's rotation exited with {rotated.returncode}, and the thief's next "
        f"payment was answered `{said}`",
    )


run(case)
