"""An approval that cannot complete the threshold voids the proposal's key if the money is short
at that moment.

With --control the money comes in before that approval, and not after it."""

from labs.policy_lib import main, must, role


def case(net, control):
    dealer, owner = net.wallet("dealer"), net.wallet("owner", 10_000)
    clerk, ann, bo = net.member(), net.member(), net.member()
    must(
        owner.set_policy(
            [
                role("clerk", "pay", clerk[0], daily_amount=100),
                role("board", "govern", "self", ann[0], bo[0], threshold=2),
            ]
        )
    )
    kit = owner.kit()
    clerks, anns, bos = (
        net.join(name, kit, it[1]) for name, it in (("clerk", clerk), ("ann", ann), ("bo", bo))
    )
    van = net.file(clerks("propose", "--key", "van", "pay", dealer.address(), 9_990)["proposal"])
    clerks.ok("pay", net.bank.address(), 50)
    if control:
        net.bank.ok("pay", owner.address(), 5_000)
    first = anns("approve", van)
    if not control:
        net.bank.ok("pay", owner.address(), 5_000)
    again = anns("approve", van)
    if again.rc == 7:
        bos.ok("approve", net.file(again["proposal"]))
    elif again.rc != 4:
        raise RuntimeError(again.brief())
    return (
        dealer.worth() != 9_990,
        f"the first of two approvals gave {first['status']} {first.get('code', '')}, and "
        f"with the money there {again['status']}; the dealer has {dealer.worth()}",
    )


main(case)
