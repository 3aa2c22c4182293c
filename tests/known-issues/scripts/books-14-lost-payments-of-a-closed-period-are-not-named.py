"""The network loses the last payments of a period that the shop has closed. The control closes
nothing."""

import json
import time

from labs.books_lab import main, now_ms, utc
from labs.common import CONTROL


def case(lab):
    lab.network()
    shop = lab.funded("shop", 1000)
    lab.save_backup()
    for n in range(3):
        lab.bank("pay", shop("request", 250, "--id", f"order-{n}")["uri"])
    shop("claim")
    end = now_ms() + 500
    time.sleep(3)
    if not CONTROL:
        shop("close-period", "--to", utc(end), "--out", lab.dir / "may.csv")
    lab.lose_blocks()
    done = shop.attempt("balance")
    funds, told = (
        json.loads(done.stdout),
        [it for it in done.stderr.splitlines() if "lost with them" in it],
    )
    assert funds["balance"] == 1000, funds
    named = sum(it["status"] == "lost" for it in shop("history"))
    request = json.loads(shop.attempt("request-status", "order-0").stdout)
    return named != 3, (
        f"the balance fell from 1750 to 1000. The wallet said {told}, lost_payments is "
        f"{funds['lost_payments']}, the history names {named}, "
        f"and order-0 reads {request.get('code') or request['status']}"
    )


main(case)
