"""The base tier of docs/tiers.md. A new wallet of 0.5.0 sends the daily cap five times in a row.
`--control` has `--plain-transactions 0`."""

from labs.caveat_net import main
from labs.common import CONTROL


def case(net):
    net.up()
    net.op(
        "tier base",
        "--balance-cap",
        300000,
        "--daily-cap",
        50000,
        "--plain-transactions",
        0 if CONTROL else 200,
    )
    ann, shop = net.wallet("ann", 250_000), net.wallet("shop")
    codes = [ann.attempt("pay", shop.address, 50_000, "--key", it).rc for it in range(5)]
    sent = 250_000 - ann.worth()
    return (
        sent > 50_000,
        f"under a daily cap of 50,000 the account sent {sent} in seconds; the exit codes "
        f"were {codes}",
    )


main(case)
