"""After a rollback to snapshots, `backup resume` gives up payments that whole backups in the
replicas' own store hold.

With --control the replicas' disks are lost instead, which is the worse fault, and are restored
from that store."""

import shutil

from labs.common import CONTROL, need, say
from labs.rescue_net import main, tally, text, within


def case(net):
    net.init(settings="checkpoint_blocks = 24").start().ready()
    bank, shop, replicas = net.issuer(), net.wallet("shop"), net.all("replica")
    net.snapshot()
    paid = [bank("pay", shop.address, 100, "--key", f"sale-{n}") for n in range(5)]

    def newest():
        return max(int(it.name.split("-")[1]) for it in (net.objects() / "backups").glob("*-*-*"))

    need(
        within(90, lambda: (net.objects() / "backups").exists() and newest() > paid[-1]["height"]),
        "no backup came",
    )
    net.roll_back()
    say(
        "the last payment is in block",
        paid[-1]["height"],
        "|",
        text(tally("backup", "check", "--dir", net.hosts / replicas[0])),
    )
    for replica in replicas if CONTROL else []:
        shutil.rmtree(net.hosts / replica / "data")
        tally("backup", "restore", "--dir", net.hosts / replica)
    net.start()
    say(need(within(30, net.alarms), "no alarm"))
    resumed = net.op("backup resume", check=False)
    say(text(resumed))
    if resumed.returncode:
        need(
            "backup" in text(resumed).replace("backup resume", ""),
            "the resume failed for another reason",
        )
        return False, "the resume refuses, and names the backup"
    net.ready()
    lost = [it for it in paid if net.op("find", it["note"], check=False).returncode]
    return (
        lost,
        f"{len(lost)} of 5 backed-up payments are lost, and the shop has "
        f"{shop('balance')['spendable']} of 500",
    )


main(case)
