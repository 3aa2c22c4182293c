"""A resume gives up old blocks, and the operator runs `tally audit`.
With --control the surviving replica has fetched every block, so there is none to give up."""

from labs.common import CONTROL
from labs.holes import close_hole, lose_the_others, open_hole, start
from labs.rescue_net import main, text


def case(net):
    bank = start(net)
    open_hole(net)
    close_hole(net, bank, fetches=CONTROL)
    lose_the_others(net)
    done = net.op("audit", check=False)
    return bool(done.returncode), f"the audit exits with {done.returncode}: {text(done)[-300:]}"


main(case)
