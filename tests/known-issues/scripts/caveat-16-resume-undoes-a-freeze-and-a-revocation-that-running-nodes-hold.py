"""Only the replicas are rolled back. The gateway and the dispatcher, which hold the register,
run on until 10 s after the resume, and then restart. While the notary is down, an officer
freezes an account, and a second copy of the operator's folder revokes the only prover. The
resume is an ordinary one, with the notary back. `--forced` has the notary down during the resume
instead. `--control` never has it down."""

import shutil
import sys
import time

from labs.caveat_net import main, within
from labs.common import CONTROL, copy, need, say

FORCED = "--forced" in sys.argv


def case(net):
    net.up()
    suspect, ann, desk, away = (
        net.wallet("suspect", 50),
        net.wallet("ann", 50),
        net.root / "desk",
        net.root / "away",
    )
    net.op("credential issue officer", "--out", desk)
    second = copy(net.dir, net.root / "second")
    net.snapshot(*net.all("replica"))
    time.sleep(4)
    CONTROL or FORCED or net.store.rename(away)
    say(net.op("control freeze", suspect.address, dir=desk).text)
    say(net.op("credential revoke", "prover-0", dir=second).text)
    time.sleep(3)
    net.roll_back().kill("prover-0")
    if FORCED and not CONTROL:
        net.store.rename(away)
    elif not CONTROL:
        shutil.rmtree(net.store, ignore_errors=True)
        away.rename(net.store)
    net.start(*net.all("replica"))
    resumed = need(
        within(
            60,
            lambda: (
                (it := net.op("backup resume", *["--force"] * FORCED, check=False)).rc == 0
                and it.text
            ),
        ),
        "the resume failed",
    )
    say(resumed)
    time.sleep(10)
    net.stop("gateway-0", "dispatcher-0")
    net.start()  # The prover's thief starts it too.
    time.sleep(5)
    proves, pays = (
        it.attempt("--give-up", 8, "--timeout", 8, "pay", net.bank.address, 50).rc == 0
        for it in (ann, suspect)
    )
    return proves or pays, (
        f"after the resume the revoked prover {'PROVES' if proves else 'is shut out'}, and "
        f"the frozen account "
        f"{'PAYS' if pays else 'does not pay'}; the replicas have "
        f"{sum('replica' in it for it in net.alarms())} alarms"
    )


main(case)
