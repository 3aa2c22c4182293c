"""One server posts a payment while its partner is away. The network loses that block. The
partner is started first. In the control, the server that posted is started first."""

import time

from labs.books_lab import Hook, Wallet, main, pair, settled, until, within
from labs.common import CONTROL


def case(lab):
    lab.network()
    first, hook = lab.funded("a", 1000), Hook(lab)
    a, b = pair(first, Wallet(lab, "b").restore(first), hook.option)
    a.start()
    b.start()
    settled(a, b)
    lab.save_backup()
    time.sleep(2)
    b.stop()
    note = lab.bank("pay", first.address, 250, "--key", "sale")["note"]
    until(lambda: hook.has(note))
    time.sleep(1)
    a.stop()
    lab.lose_blocks()
    for server in (a, b) if CONTROL else (b, a):
        server.start()
    until(lambda: {a.role, b.role} == {"leader", "follower"})
    later = lab.bank("pay", first.address, 7, "--key", "later")["note"]
    until(lambda: hook.has(later))
    assert a("/v1/balance")["balance"] == 1007
    was_told = within(15, lambda: any(it["type"] == "payments.lost" for it in hook.posts))
    leader = a if a.role == "leader" else b
    return not was_told or not leader("/v1/balance")["lost_payments"], (
        f"a posted payment of 250 was lost. payments.lost was posted: {was_told}. "
        f"The two servers give lost_payments "
        f"{[it('/v1/balance')['lost_payments'] for it in (a, b)]}"
    )


main(case)
