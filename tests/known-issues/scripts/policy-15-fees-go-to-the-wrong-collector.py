"""Fees that were charged for one collector are paid to the collector of the account's next tier.

With --control they have been swept before the tier changes.
"""

from labs.policy_lib import main, must


def case(net, control):
    must(net.op("tier base"))
    first, second, shop = net.wallet("first"), net.wallet("second"), net.wallet("shop", 1)
    for collector, sweep_at, sale in ((first, 900 if control else 1_000, 90_000), (second, 1, 100)):
        terms = (
            "--fee-basis-points",
            100,
            "--collector",
            collector.address(),
            "--sweep-at",
            sweep_at,
        )
        shop.ok(
            "tier",
            "add",
            net.file(must(net.op("tier issue", shop.address(), collector.name, *terms)).out),
        )
        net.bank.ok("pay", shop.address(), sale)
        shop.ok("claim")
    got = first.worth(), second.worth()
    return (
        got[1] != 1,
        f"fees of 900 were charged for the first collector and 1 for the second; they have "
        f"{got[0]} and {got[1]}",
    )


main(case)
