"""A board of two has a daily amount of 100, and both approve a payment of 500. With --control
the payment is 50."""

from labs.policy_lib import main, must, role


def case(net, control):
    owner, key = net.wallet("owner", 10_000), net.member()
    must(owner.set_policy([role("board", "govern", "self", key[0], threshold=2, daily_amount=100)]))
    ann = net.join("ann", owner.kit(), key[1])
    answer = owner("propose", "--key", "van", "pay", net.bank.address(), 50 if control else 500)
    for member in ann, owner, ann:
        if answer.rc == 7:
            answer = member("approve", net.file(answer["proposal"]))
    assert answer.rc in (0, 7) or answer.get("code") == "over_limit", answer.brief()
    return answer.rc == 7, f"once every key had approved, the answer was {answer.brief()}"


main(case)
