"""A payout's check of the funds leaves out the tier's fee, so it starts a payroll that it cannot
finish.

With --control there is no fee, and the account simply has as little."""

from labs.policy_lib import main, must


def case(net, control):
    staff, collector, shop = net.wallet("staff"), net.wallet("collector"), net.wallet("shop", 100)
    if not control:
        must(
            net.op(
                "tier base",
                "--plain-transactions",
                0,
                "--fee-basis-points",
                150,
                "--collector",
                collector.address(),
            )
        )
    net.bank.ok("pay", shop.address(), 9_850 if control else 10_000)
    shop.ok("limits")
    spendable, to = shop.ok("balance")["spendable"], staff.address()
    payroll = net.file(
        "address,amount,memo\n" + "".join(f"{to},1000,Worker {n}\n" for n in range(10))
    )
    check, paid = (
        shop("payout", payroll, "--key", "may", "--check"),
        shop("payout", payroll, "--key", "may"),
    )
    got = staff.worth()
    return (
        got > 0,
        f"with {spendable} spendable, a payroll of 10000 exited with {check.rc} from "
        f"--check, and then with {paid.rc}; it paid {got}",
    )


main(case)
