"""One device of a ruled account claims an old payment from its receipt. The object store then goes
down, and the account's other device pays. With --control the store stays up."""

import time

from labs.caveat_net import Wallet, main, with_other_sealing_key, within
from labs.common import CONTROL, need, say


def case(net):
    net.init("--timer-proofs", settings="checkpoint_blocks = 10\nretained_log_bytes = 2000")
    for replica in net.all("replica"):
        path, mark = net.hosts / replica / "node.toml", "[settings.store]\n"
        path.write_text(path.read_text().replace(mark, f"{mark}local_bytes = 1000\n"))
    net.start().ready()
    issuer_key = net.dir / "operator/secrets/issuer.key"
    bank = net.bank = Wallet(net, "issuer", ["--issuer-key", issuer_key])
    bank("mint", 10**9)
    shop, crowd = net.wallet("shop", 100), net.wallet("crowd")
    shop.set_policy()
    other = shop.twin("other")
    bank("pay", with_other_sealing_key(shop.address, bank.address), 7, "--key=sale")
    receipt = net.file(bank("receipt", "sale").out)
    rows = net.file("address,amount\n" + f"{crowd.address},1\n" * 3000)
    for key in "abc":
        bank("payout", rows, "--key", key, "--again")
        time.sleep(4)
    time.sleep(3)
    other("balance")
    shop("claim", "--receipt", receipt)
    if not CONTROL:
        net.store.rename(net.root / "away")
        net.store.write_text("")
    # A rolling restart empties the caches, as time would.
    for node in net.all("replica") + net.all("gateway"):
        net.stop(node)
        net.start(node)
        need(within(30, lambda it=node: net.status(it).get("ready")), f"{node} is not back")
    shop("pay", bank.address, 1)
    order = "--timeout=20", "pay", bank.address, 1, "--key=rent"
    paid = other.attempt(*order)
    if not CONTROL:
        net.store.unlink()
        (net.root / "away").rename(net.store)
        say("with the store back:", other.attempt(*order).text[:80])
    return paid.rc != 0, (
        f"the device that claimed pays, and the other exits with {paid.rc} "
        f"after {paid.took:.0f} s: {paid.text[:400]}"
    )


main(case)
