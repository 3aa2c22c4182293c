"""Blocks that issued a key are lost, and a spare folder forces a resume while the notary is
down. The main folder, which has seen that issue, can then freeze and revoke nothing until the
notary is back.

--control leaves the issue out."""

import time
from concurrent.futures import ThreadPoolExecutor

from labs.common import CONTROL, copy, say
from labs.rollout_net import main, text


def case(net):
    net.init(provers=2).start().ready()
    ann = net.wallet("ann")
    net.issuer()
    net.credentials()
    spare = copy(net.dir, net.root / "spare")
    net.kill()
    copy(net.hosts, net.root / "snapshot")
    net.start().ready()
    if not CONTROL:
        net.op(
            "credential issue device", "--account", ann.address, "--out", net.root / "phone.json"
        )

    net.kill()
    copy(net.root / "snapshot", net.hosts)
    net.store.rename(net.root / "away")
    net.store.write_text("not mounted")
    net.start()
    time.sleep(2)
    say(text(net.op("backup resume", "--force", dir=spare)))
    with ThreadPoolExecutor() as pool:
        done = list(
            pool.map(
                lambda words: net.op(*words, check=False),
                [("control freeze", ann.address), ("credential revoke", "prover-1")],
            )
        )
    for it in done:
        say(text(it))
    return (
        any(it.returncode for it in done),
        f"with the notary down, the main folder's freeze exits with {done[0].returncode} and "
        f"its revocation with {done[1].returncode}",
    )


main(case)
