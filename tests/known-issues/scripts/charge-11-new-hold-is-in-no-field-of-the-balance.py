"""After `hold` has answered, the file shows the money in no field of the balance, and lists no
hold.

With --control the wallet syncs once after the hold."""

from labs.common import CONTROL
from labs.wallet_net import Net, main


def case():
    with Net() as net:
        guest, hotel = net.wallet("guest", 1000), net.wallet("hotel", 10)
        hold = guest("hold", hotel.address, 50, "--expires-in=7days")["hold"]
        if CONTROL:
            guest("balance")
        funds = guest("balance", "--offline")
        code, listed = guest.attempt("holds", "--offline", hold)
        return (funds["balance"], funds["held"], code) == (950, 50, 0), (
            f"after a hold of 50 from 1000, balance --offline gives balance "
            f"{funds['balance']}, held {funds['held']} "
            f"and set_aside {funds['set_aside']}; holds --offline ID gives "
            f"{listed['code'] if code else listed[0]['status']}"
        )


main(case)
