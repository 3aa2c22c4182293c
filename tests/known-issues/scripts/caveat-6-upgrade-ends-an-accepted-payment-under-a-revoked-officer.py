"""An officer is revoked while the gateway is down, so its certificates still count. A payment that
relies on one hears `accepted` in a short pool, and its phone leaves. The operator then runs
`tally upgrade`. With --control it repeats the revocation instead."""

from labs.caveat_net import main, within
from labs.common import CONTROL, came_about, need


def case(net):
    net.up("--timer-proofs", "--slots=1")
    ann, shop = net.wallet("ann", 1000), net.wallet("shop")
    net.op("credential issue officer", "--out", desk := net.root / "desk")
    net.op("tier base", "--daily-cap", 100, "--plain-transactions", 200)
    net.op("tier officers")
    terms = ann.address, "known", "--daily-cap", 1000
    ann("tier", "add", net.file(net.op("tier issue", *terms, dir=desk).out))
    net.stop("gateway-0")
    revoked = net.op("credential revoke officer-0", check=False)
    need("certificates still count" in revoked.text, f"the revocation said: {revoked.text}")
    net.start("gateway-0")

    crowd = [net.wallet(f"crowd-{it}") for it in range(30)]
    net.bank("payout", net.file("address,amount\n" + "".join(f"{it.address},10\n" for it in crowd)))
    for it in crowd:
        it("balance")
    # A gateway accepts nothing for a while after a restart.
    for turn in range(5):
        paying = [it.spawn("pay", net.bank.address, 1, "--key", turn, "--no-wait") for it in crowd]
        if within(10, lambda: sum('"accepted"' in it.log() for it in crowd) > 15):
            break
        for it in paying:
            it.wait()
    said = ann.attempt("--give-up", 40, "pay", shop.address, 250, "--key=k", "--no-wait")
    came_about(said.get("status") == "accepted", f"the payment was not accepted: {said.text}")
    done = net.op("credential revoke officer-0" if CONTROL else "upgrade")
    came_about(done.took > 5 or not shop.worth(), "the payment committed too soon")
    got = within(42, shop.worth)
    return not got, f"the phone heard `accepted`, and by its deadline the shop had {got} of 250"


main(case)
