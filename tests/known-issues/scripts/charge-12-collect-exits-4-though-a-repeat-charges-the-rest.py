"""`mandate collect` exits with 4 for rows that a balance cap holds up, and the same command
later charges them.

With --control the cap is high enough."""

from collections import Counter

from labs.common import CONTROL
from labs.wallet_net import Net, main


def case():
    with Net() as net:
        member, gym = net.wallet("member", 100), net.wallet("gym", 950)
        mandates = [
            member("mandate", "create", gym.address, 25, "--periods=1")["hold"] for _ in range(4)
        ]
        rows = net.scratch / "may.csv"
        rows.write_text("mandate,amount\n" + "".join(f"{it},25\n" for it in mandates))
        net.operate(
            "tier base", f"--balance-cap={9000 if CONTROL else 1000}", "--plain-transactions=1000"
        )
        command = "mandate", "collect", rows, "--key=may"
        code, first = gym.attempt(*command)
        gym("pay", net.bank.address, 500)
        second = gym.attempt(*command)[1]
        return not (code == 4 and second["charged"]), (
            f"the run exited {code} with {dict(Counter(it['code'] for it in first['uncharged']))}, "
            f"and its repeat charged {second['charged']} more"
        )


main(case)
