"""`claim` neither waits for an expired hold nor counts it.

With --control the merchant releases the hold, so the same 50 come back as change.
"""

import time

from labs.common import CONTROL
from labs.wallet_net import Net, main, within


def case():
    with Net() as net:
        guest, hotel = net.wallet("guest", 1000), net.wallet("hotel", 10)
        hold = guest("hold", hotel.address, 50, "--expires-in=4s")["hold"]
        if CONTROL:
            hotel("release", hold)
        assert within(30, lambda: guest("balance")["unclaimed"] == 50, step=0.5)
        code, claimed = guest.attempt("claim")
        time.sleep(3)
        again, after = guest("claim"), guest("balance")
        return (claimed["amount"], claimed["balance"]) == (50, 1000), (
            f"with 50 unclaimed, claim exited {code} with amount {claimed['amount']} and "
            f"balance {claimed['balance']}. "
            f"A second claim gave {again['amount']}, and the balance is then {after['balance']}"
        )


main(case)
