"""A freeze and a ceiling that the leader reinstates from the notary are shown as in force, and
stop nothing.

--control gives the network one earlier control (a freeze of another account) before the
snapshot."""

import json
import time

from labs.common import CONTROL, copy, need, say
from labs.rollout_net import NEW, main, run, text, within


def case(net):
    net.init().start().ready()
    bank, ann, bob, other = net.issuer(), net.wallet("ann"), net.wallet("bob"), net.wallet("other")
    bank("pay", ann.address, 1000)
    ann("claim")
    if CONTROL:
        net.op("control freeze", other.address)
    spare = copy(net.dir, net.root / "spare")
    net.kill()
    copy(net.hosts, net.root / "snapshot")
    net.start().ready()

    say(text(net.op("control freeze", ann.address)))
    say(text(net.op("control ceiling", 1_000_000)))
    account = next(
        it
        for it in json.loads(net.op("control show", "--json").stdout)["frozen"]
        if it in run(NEW, "account", ann.address, "--network", net.dir, "--json").stdout
    )

    say(
        "every machine is rolled back while the store is down, and the spare folder forces a resume"
    )
    net.kill()
    copy(net.root / "snapshot", net.hosts)
    net.store.rename(net.root / "away")
    net.store.write_text("not mounted")
    net.start()
    time.sleep(2)
    say(text(net.op("backup resume", "--force", dir=spare)))
    net.store.unlink()
    (net.root / "away").rename(net.store)

    def shown():
        return json.loads(net.op("control show", "--json", dir=spare).stdout)

    need(
        within(60, lambda: account in (it := shown())["frozen"] and it["ceiling"] == 1_000_000),
        "nothing was reinstated",
    )
    say("control show:", text(net.op("control show", dir=spare)))
    say("alarm:", net.status("replica-0").get("alarm"))

    need(bank.attempt("pay", bob.address, 1).returncode == 0, "payments do not work")
    paid = ann.attempt("--timeout", 15, "--give-up", 15, "pay", bob.address, 1000, "--key", "all")
    minted = bank.attempt("--timeout", 15, "--give-up", 15, "mint", 5_000_000)
    say("the frozen account's payment:", paid.returncode, text(paid)[:150])
    say("the mint:", minted.returncode, text(minted)[:150])
    supply = bank("supply")
    say("supply:", supply, "control show:", shown())
    return paid.returncode == 0 or minted.returncode == 0, (
        f"`control show` lists the freeze and a ceiling of 1000000; the frozen account's payment "
        f"{'COMMITTED' if paid.returncode == 0 else 'was stopped'}, and a mint of 5000000 "
        f"{'COMMITTED' if minted.returncode == 0 else 'was stopped'}"
    )


main(case)
