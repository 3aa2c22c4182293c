"""A serving till reaches its role's daily count. With --removed the owner takes its key out of
the policy instead.

With --control the till has no count, and keeps its key."""

import sys
import time

from labs.policy_lib import main, must, role


def case(net, control):
    owner, customer, key = net.wallet("owner", 1000), net.wallet("customer", 10_000), net.member()
    removed, me = "--removed" in sys.argv, role("owner", "govern", "self")
    must(
        owner.set_policy(
            [
                me,
                role(
                    "till",
                    "till",
                    key[0],
                    **({} if control or removed else {"daily_transactions": 2}),
                ),
            ]
        )
    )
    till = net.join("till", owner.kit(), key[1]).serve()

    def sell(id, seconds):
        made = till("/v1/requests", {"id": id, "amount": 100})
        if made.rc != 200:
            return f"refused with {made.rc}"
        customer.ok("pay", made["uri"])
        end = time.time() + seconds
        while (
            status := till(f"/v1/requests?id={id}").get("status")
        ) != "paid" and time.time() < end:
            time.sleep(0.2)
        return status

    assert [sell("a", 30), sell("b", 30)] == ["paid", "paid"]
    if removed:
        must(owner.set_policy([me]))
        time.sleep(3)
    try:
        health, sales = till("/health").rc, [sell("c", 15), sell("d", 15)]
        print(
            [
                it
                for it in till("/metrics").out.splitlines()
                if it.startswith(
                    ("tally_wallet_stopped", "tally_wallet_usable", "tally_wallet_unclaimed")
                )
            ]
        )
    except OSError:
        assert till.child.poll() is not None
        return False, "the server exited"
    print("its log:", (net.tmp / "till.log").read_text()[-600:])
    return (
        health == 200 and sales != ["paid", "paid"],
        f"15 s after each was paid, two more requests read {sales}, and /health had given "
        f"{health} before them",
    )


main(case)
