"""The store is lost after the replicas have moved old blocks to it, and the operator replaces it as
docs/backups.md says. The replicas must then "write the notary and their backups anew".
`--control` keeps the default `local_bytes`, so that no block was only in the store."""

import shutil
import time

from labs.common import CONTROL, say
from labs.rescue_net import main, text


def case(net):
    net.init(
        settings="checkpoint_blocks = 40\nretained_log_bytes = 2000",
        store_settings="" if CONTROL else "local_bytes = 200000",
    )
    net.start().ready()
    bank, crowd = net.issuer(), net.wallet("crowd")
    (rows := net.root / "rows.csv").write_text("address,amount\n" + f"{crowd.address},1\n" * 2000)
    for key in "ab":
        bank("payout", rows, "--key", key, "--again")
        time.sleep(8)
    net.store.rename(net.root / "lost")
    shutil.rmtree(net.root / "lost", ignore_errors=True)
    net.store.mkdir(exist_ok=True)
    time.sleep(3)
    say(text(net.op("backup adopt-store")))
    bank("pay", crowd.address, 1)
    # A backup is due every 5 s.
    time.sleep(45)
    say("backups:", sorted(it.name for it in net.store.glob("*/backups/*")))
    check = net.op("backup check", dir=net.hosts / "replica-0", check=False)
    say("alarms:", net.alarms())
    net.stop("replica-0")
    saved = net.op(
        "backup save", "--store", net.root / "saved", dir=net.hosts / "replica-0", check=False
    )
    say("save:", saved.returncode, text(saved))
    return bool(check.returncode), f"`backup check` says: {text(check)[:200]}"


main(case)
