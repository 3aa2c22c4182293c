"""If the store that holds the notary is lost, running replicas never fill the notary again, and
take no new store.

Every block is still on every replica's disk. With --control only the notary's own objects are
lost."""

import shutil
import time

from labs.common import CONTROL, need, say
from labs.rescue_net import main, serves, within


def case(net):
    net.init(settings="checkpoint_blocks = 32").start().ready()
    net.issuer()
    time.sleep(5)
    (net.objects() / "notary" if CONTROL else net.store).rename(net.root / "lost")
    net.store.mkdir(exist_ok=True)

    def is_filled(store):
        return all(any(store.glob(f"*/notary/{it}/*")) for it in ["chains", "tips", "register"])

    if within(30, lambda: is_filled(net.store)):
        return False, "the replicas filled the notary again"
    say(net.alarms().get("replica-0"))
    new = net.root / "new-store"
    new.mkdir()
    net.op("backup set-store", new)
    for replica in net.all("replica"):
        net.stop(replica)
        shutil.copy(net.dir / replica / "node.toml", net.hosts / replica)
        need(serves(net.start(replica), 30), "a replica did not come back")
    if within(30, lambda: is_filled(new)):
        return False, "the replicas filled the notary in the new store"
    say(net.alarms().get("replica-0"))
    return (
        True,
        f"the notary is NOT filled again, nor in a new store after `set-store`; backups "
        f"there: {len(list(new.glob('*/backups/*')))}",
    )


main(case)
