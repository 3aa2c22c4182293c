"""The notary has a place of its own. The operator follows "Moving the store", and names only the
new store. Later the machines and the store go back to snapshots together, which is what a
separate notary is for.

With --control the operator gives `--notary` again."""

import shutil
import subprocess
import time

from labs.common import CONTROL, copy, need, say
from labs.rescue_net import main, serves, spend_again, text


def case(net):
    notary, new = net.root / "notary", net.root / "new-store"
    notary.mkdir()
    new.mkdir()
    net.init(store=[net.store, "--notary", notary]).start().ready()
    bank, payer, first, second = net.issuer(), *map(net.wallet, ["payer", "first", "second"])
    bank("pay", payer.address, 500, "--key", "a")
    payer("claim")
    named = net.op("backup set-store", new, *(["--notary", notary] if CONTROL else []), check=False)
    say(text(named))
    if not CONTROL and "notary" in text(named):
        return False, "set-store tells of the notary: " + text(named)
    need(named.returncode == 0, text(named))
    for replica in net.all("replica"):
        net.stop(replica)
        subprocess.run(["cp", "-rn", f"{net.store}/.", new], capture_output=True)
        shutil.copy(net.dir / replica / "node.toml", net.hosts / replica)
        net.start(replica).ready()
    time.sleep(11)
    need(not net.alarms(), str(net.alarms()))
    net.kill()
    copy(net.hosts, net.root / "snapshot")
    copy(new, net.root / "store-snapshot")
    net.start().ready()
    paid = payer("pay", first.address, 500, "--key", "first")
    time.sleep(5)
    net.roll_back()
    copy(net.root / "store-snapshot", new)
    net.start()
    if not serves(net, 20):
        need(net.alarms(), "the network neither serves nor has an alarm")
        return False, "the rollback was noticed, and nobody is served"
    again, losses = spend_again(net, payer, second, 500)
    return (
        not losses,
        f"the same 500 were PAID TWICE, in blocks {paid['height']} and {again}; alarms: "
        f"{len(net.alarms())}; losses in the audit: {len(losses)}",
    )


main(case)
