"""Under a balance cap of 1,000, a shop has 500 and a note of 10,000. A payroll of 2,000 rows of 5
passes the check of funds, pays 100 rows and stops, also when it is run again. In the control the
same sum is in 100 rows, which fit in one transaction."""

from labs.common import CONTROL
from labs.wallet_net import Net, main, run


def case():
    with Net() as net:
        run("tier", "base", "--balance-cap=1000", f"--dir={net.folder}/operator")
        shop, ann = net.wallet("shop", 500), net.wallet("ann")
        net.bank("pay", shop.address, 10_000, "--key=funding")
        count, address = 100 if CONTROL else 2000, ann.address
        rows = "".join(f"{address},{10_000 // count},row {n}\n" for n in range(count))
        payroll = net.scratch / "may.csv"
        payroll.write_text("address,amount,memo\n" + rows)
        codes = [shop.attempt("payout", payroll, "--key=may")[0] for _ in range(2)]
        money = shop("balance")
        paid = 10_500 - money["balance"] - money["unclaimed"]
        return paid in (0, 10_000), f"two runs exited with {codes}, and paid {paid} of 10000"


main(case)
