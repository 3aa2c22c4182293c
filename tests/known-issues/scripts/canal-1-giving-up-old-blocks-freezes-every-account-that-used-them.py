"""A replica catches up by a checkpoint, and the other two machines are lost before it has fetched
the blocks between. The operator follows docs/recovery.md, and gives them up.
Ann had made one payment in those blocks. She pays again, and her phrase must then restore her.
`--control` makes her payment just before the hole instead."""

import time

from labs.common import CONTROL, came_about, need, say
from labs.rescue_net import main, tally, text, within

OTHERS = "replica-1", "replica-2"


def case(net):
    net.init(
        store=None,
        settings="checkpoint_blocks = 10\nretained_log_bytes = 2000",
        store_settings="local_bytes = 1000",
    )
    net.start().ready()
    bank, ann, bo, crowd = net.issuer(), net.wallet("ann"), net.wallet("bo"), net.wallet("crowd")
    bank("pay", ann.address, 1000)
    ann("claim")
    CONTROL and ann("pay", bo.address, 10)
    time.sleep(3)
    net.stop("replica-0")
    time.sleep(2)
    CONTROL or ann("pay", bo.address, 10)
    (rows := net.root / "rows.csv").write_text("address,amount\n" + f"{crowd.address},1\n" * 3000)
    for key in "abc":
        bank("payout", rows, "--key", key, "--again")
        time.sleep(4)
    # This only keeps the fetch from ending before the machines are lost.
    for it in OTHERS:
        (net.hosts / it / "object-store").rename(net.hosts / it / "away")
    net.start("replica-0")
    need(within(30, lambda: net.status("replica-0").get("ready")), "it did not catch up")
    time.sleep(3)
    came_about(net.status("replica-0")["details"]["blocks_missing"], "it lacks no block")
    net.kill(*OTHERS)
    net.stop("replica-0")
    saved = "--store", net.root / "saved", "--allow-damage"
    net.op("backup save", *saved, dir=net.hosts / "replica-0")
    for it in OTHERS:
        net.deploy(it)
        net.op("backup restore", *saved, dir=net.hosts / it)
    net.start()
    time.sleep(3)
    say(text(net.op("backup resume", check=False)))
    say(text(net.op("backup resume --give-up-old-blocks")))
    time.sleep(5)
    ann("pay", bo.address, 5)
    words = "wallet", "-w", net.root / "new-phone.wallet", "--timeout", 10, "restore", "--network"
    restored = tally(*words, net.dir / "client.json", stdin=ann.phrase, check=False, timeout=40)
    say("restore:", restored.returncode, text(restored)[:300])
    return bool(restored.returncode), f"a restore from her phrase says: {text(restored)[-90:]}"


main(case)
