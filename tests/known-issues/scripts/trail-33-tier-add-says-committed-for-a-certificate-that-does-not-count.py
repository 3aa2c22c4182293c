"""A merchant's certificate stops counting, as its officer is revoked. The merchant adds it again.
With --control it had never added that one before."""

from labs.policy_lib import main, must, run


def case(net, control):
    shop, desk = net.wallet("shop", 100), net.tmp / "desk"
    must(net.op("credential issue officer", "--out", desk))
    must(net.op("tier base", "--balance-cap=1000"))
    must(net.op("tier officers"))
    certificate = net.file(
        must(run("tier", f"--dir={desk}", "issue", shop.address(), "merchant")).out
    )
    if not control:
        shop.ok("tier", "add", certificate)
    must(net.op("credential revoke", "officer-0"))
    must(net.op("tier officers"))
    added, tier = shop("tier", "add", certificate), shop.ok("limits")["tier"]
    return (
        added.rc == 0 and tier != "merchant",
        f"`tier add` gave {added.brief()}, and the tier is {tier}",
    )


main(case)
