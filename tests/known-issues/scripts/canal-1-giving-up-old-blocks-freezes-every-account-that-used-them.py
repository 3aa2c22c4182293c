"""A resume gives up old blocks, in which Ann had made one payment. She pays again, and her phrase
must then restore her. `--control` makes her payment just before the hole instead."""

from labs.common import CONTROL, say
from labs.holes import close_hole, lose_the_others, open_hole, start
from labs.rescue_net import main, tally, text


def case(net):
    bank, ann, bo = start(net), net.wallet("ann"), net.wallet("bo")
    bank("pay", ann.address, 1000)
    ann("claim")
    CONTROL and ann("pay", bo.address, 10)
    open_hole(net)
    CONTROL or ann("pay", bo.address, 10)
    close_hole(net, bank)
    lose_the_others(net)
    ann("pay", bo.address, 5)
    words = "wallet", "-w", net.root / "new-phone.wallet", "--timeout", 10, "restore", "--network"
    restored = tally(*words, net.dir / "client.json", stdin=ann.phrase, check=False, timeout=40)
    say("restore:", restored.returncode, text(restored)[:300])
    return bool(restored.returncode), f"a restore from her phrase says: {text(restored)[-90:]}"


main(case)
