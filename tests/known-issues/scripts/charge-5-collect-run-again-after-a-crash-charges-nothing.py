"""`mandate collect` is killed, and run again after its give-up time. It voids the rows that were
left.

With --control the same command is run again at once."""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from labs.common import CONTROL, came_about
from labs.wallet_net import Net, main, within

MANDATES, GIVE_UP_S = 4000, 10


def case():
    with Net() as net:
        biller = net.wallet("biller", 10)
        to, payer = biller.address, net.wallet("payer", 10**7).serve()

        def mandate(number):
            order = {"to": to, "amount": 30, "key": f"m{number}", "every": "month", "periods": 1}
            return payer("/v1/mandates", order)["hold"]

        with ThreadPoolExecutor(200) as callers:
            mandates = list(callers.map(mandate, range(MANDATES)))
        payer.stop()
        rows = net.scratch / "may.csv"
        rows.write_text("mandate,amount\n" + "".join(f"{it},25\n" for it in mandates))
        biller("balance")
        command = f"--give-up={GIVE_UP_S}", "mandate", "collect", rows, "--key=2027-05"

        def has_saved():
            return any(b"2027-05/" in it.read_bytes() for it in net.scratch.glob("biller.wallet*"))

        process = biller.spawn(*command)
        assert within(30, has_saved, step=0.001)
        time.sleep(0.03)
        came_about(process.poll() is None, "the run ended before the kill")
        process.kill()
        process.wait()
        time.sleep(0 if CONTROL else GIVE_UP_S + 3)
        before, runs = biller.twin("auditor")("balance")["balance"] // 25, []
        came_about(before < MANDATES, "the kill came too late")
        for _ in range(5):
            code, run = biller.attempt(*command)
            runs.append(
                (
                    code,
                    run.get("charged"),
                    dict(Counter(it["code"] for it in run.get("uncharged", []))),
                )
            )
            if code != 3:
                break
        after = biller("balance")["balance"] // 25
        return after == MANDATES, (
            f"{before} of {MANDATES} were charged before the kill, and {after} after the "
            f"same command "
            f"(exit, charged, not charged): {runs}"
        )


main(case)
