"""Under a balance cap of 1,000, a shop has notes of 5,000, 3,000 and 3,000, and a payroll of 2,500
and 3,000. `payout` refuses it as an overdraft, though `pay` pays both rows in order. The control
has no note of 5,000, so the shop has less money, and the payroll is paid."""

from labs.common import CONTROL
from labs.wallet_net import Net, main, run

ROWS = 2500, 3000


def case():
    with Net() as net:
        run("tier", "base", "--balance-cap=1000", f"--dir={net.folder}/operator")
        shop, ann = net.wallet("shop"), net.wallet("ann").address
        for n, amount in enumerate([3000, 3000] if CONTROL else [3000, 3000, 5000]):
            net.bank("pay", shop.address, amount, f"--key=sale-{n}")
        payroll = net.scratch / "may.csv"
        payroll.write_text("address,amount\n" + "".join(f"{ann},{it}\n" for it in ROWS))
        code, _ = shop.attempt("payout", payroll, "--key=may")
        if code == 0:
            return True, "the payroll was paid"
        said = shop.lines[-1]
        singly = [shop.attempt("pay", ann, it, f"--key=row-{it}")[0] for it in ROWS]
        return any(singly), f"payout gave {code}, {said}, and `pay` of each row gave {singly}"


main(case)
