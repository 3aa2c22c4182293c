"""An account with a guardian rotates 255 times, and then its phrase is lost. The control rotates
3 times."""

import time

from labs.policy_lib import main, must, role


def case(net, control):
    owner, guardian, heir = net.wallet("owner", 10_000), net.member(), net.member()
    for _ in range(3 if control else 255):
        owner.ok("rotate", stdin=owner.phrase)
    named = owner.set_policy(
        [role("me", "govern", "self"), role("guardian", "recover", guardian[0])],
        recovery_delay_seconds=1,
    )
    if named.rc in (1, 2):
        return False, f"the guardian was refused: {named.brief()}"
    taker, started = net.start_recovery("heir", owner.kit(), heir, guardian[1])
    must(started)
    deadline = time.time() + 60
    while (finish := taker("recover", "finish", stdin=heir[1])).get(
        "code"
    ) == "too_soon" and time.time() < deadline:
        time.sleep(1)
    return finish.rc != 0, f"the heir's finish gave {finish.brief()}"


main(case)
