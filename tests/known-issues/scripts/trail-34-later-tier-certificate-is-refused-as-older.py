"""An officer's script issues two certificates for one account, one after the other. The merchant
adds them in that order. With --control there is a second between the two."""

import time

from labs.policy_lib import main, must, run


def case(net, control):
    shop, desk = net.wallet("shop", 100), net.tmp / "desk"
    address = shop.address()
    must(net.op("credential issue officer", "--out", desk))
    must(net.op("tier base"))
    must(net.op("tier officers"))

    def issue(name):
        return net.file(must(run("tier", f"--dir={desk}", "issue", address, name)).out)

    for turn in range(8 if control else 60):
        first = issue("trial")
        time.sleep(control)
        second = issue("full")
        shop.ok("tier", "add", first)
        if (added := shop("tier", "add", second)).rc:
            return True, f"at try {turn + 1} the later certificate was refused: {added.brief()}"
    return False, "each later certificate was taken"


main(case)
