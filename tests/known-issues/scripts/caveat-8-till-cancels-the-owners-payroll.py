"""A till, which may pay nobody, cancels keys of the owner's next payroll. `--control` leaves the
cancels out."""

from labs.caveat_net import main, role
from labs.common import CONTROL, need, say


def case(net):
    net.up()
    owner, staff, key = (
        net.wallet("owner", 1000),
        [net.wallet(f"staff-{it}") for it in range(3)],
        net.member(),
    )
    till = net.join(
        "till",
        owner.set_policy(role("till", "till", key[0], daily_amount=1, daily_transactions=100)),
        key[1],
    )
    need(till.attempt("pay", staff[0].address, 1).get("code") == "forbidden", "the till may pay")
    keys = [f"may:{row}" for row in (() if CONTROL else (1, 2, 3))]
    net.kill("gateway-0")  # The till is offline while it gives and cancels the orders.
    for it in keys:
        till.attempt("--timeout", 1, "pay", staff[0].address, 1, "--key", it)
        till.attempt("--timeout", 1, "cancel", it)
    net.start().ready()
    codes = [till.attempt("cancel", it).rc for it in keys]
    paid = owner.attempt(
        "payout",
        net.file("address,amount\n" + "".join(f"{it.address},100\n" for it in staff)),
        "--key",
        "may",
    )
    say(paid.text[:600])
    got = sum(it.worth() for it in staff)
    return (
        got < 300,
        f"the till's cancels exited with {codes}; the owner's payout exited with {paid.rc}, "
        f"and paid {got} of 300",
    )


main(case)
