"""Repeating `tier add` with the certificate that the account has lets a role send its daily
amount again.

With --control it is not repeated."""

from labs.policy_lib import main, must, role


def case(net, control):
    owner, dealer, (key, phrase) = net.wallet("owner", 10_000), net.wallet("dealer"), net.member()
    must(
        owner.set_policy(
            [role("owner", "govern", "self"), role("clerk", "pay", key, daily_amount=100)]
        )
    )
    clerk = net.join("clerk", owner.kit(), phrase)
    must(net.op("tier base", "--balance-cap", 10**6))
    certificate = net.file(
        must(net.op("tier issue", owner.address(), "merchant", "--daily-cap", 10**6)).out
    )
    owner.ok("tier", "add", certificate)
    clerk.ok("pay", dealer.address(), 100, "--key=first")
    if not control:
        owner("tier", "add", certificate)
    second = clerk("pay", dealer.address(), 100, "--key=second")
    return (
        dealer.worth() > 100,
        f"the second payment exited with {second.rc}; a role with a daily amount of 100 has "
        f"sent {dealer.worth()}",
    )


main(case)
