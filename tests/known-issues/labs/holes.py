"""A replica catches up by a checkpoint, and the other two machines are lost before it has fetched
the blocks between. The operator follows docs/recovery.md, and gives them up."""

import time

from labs.common import came_about, need, say
from labs.rescue_net import text, within

OTHERS = "replica-1", "replica-2"


def start(net):
    net.init(
        store=None,
        settings="checkpoint_blocks = 10\nretained_log_bytes = 2000",
        store_settings="local_bytes = 1000",
    )
    net.start().ready()
    return net.issuer()


def open_hole(net):
    time.sleep(3)
    net.stop("replica-0")
    time.sleep(2)


def close_hole(net, bank, fetches=False):
    (rows := net.root / "rows.csv").write_text(
        "address,amount\n" + f"{net.wallet('crowd').address},1\n" * 3000
    )
    for key in "abc":
        bank("payout", rows, "--key", key, "--again")
        time.sleep(4)
    # This only keeps the fetch from ending before the machines are lost.
    for it in () if fetches else OTHERS:
        (net.hosts / it / "object-store").rename(net.hosts / it / "away")
    net.start("replica-0")
    need(within(30, lambda: net.status("replica-0").get("ready")), "it did not catch up")
    time.sleep(3)

    def is_whole():
        return not net.status("replica-0")["details"]["blocks_missing"]

    came_about(within(30, is_whole) if fetches else not is_whole(), "the fetch went otherwise")


def lose_the_others(net):
    net.kill(*OTHERS)
    net.stop("replica-0")
    saved = "--store", net.root / "saved", "--allow-damage"
    net.op("backup save", *saved, dir=net.hosts / "replica-0")
    for it in OTHERS:
        net.deploy(it)
        net.op("backup restore", *saved, dir=net.hosts / it)
    net.start()
    time.sleep(3)
    say(text(plain := net.op("backup resume", check=False)))
    if plain.returncode:
        say(text(net.op("backup resume --give-up-old-blocks")))
    time.sleep(5)
