"""A new account's only note is over its balance cap, and it withdraws a request. In the control the
note is within the cap."""

from labs.books_lab import Wallet, main
from labs.common import CONTROL


def case(lab):
    lab.network()
    caps = "--balance-cap=100", "--daily-cap=300", "--plain-transactions=0"
    lab.run("tier", "base", *caps, f"--dir={lab.dir}/net/operator")
    shop = Wallet(lab, "shop").new()
    shop("request", 5, "--id", "tea")
    lab.bank("pay", shop.address, 50 if CONTROL else 500)
    withdrawn = shop.attempt("withdraw-request", "tea")
    status = shop("request-status", "tea")["status"]
    return status != "withdrawn", f"it exited with {withdrawn.returncode}, and reads {status}"


main(case)
