"""Times what users call, small and large, on a network of its own. It prints seconds as JSON.

    python3 crates/wallet/store/timings.py target/release/tally

With the `tally_wallet` wheel installed, it also times a payment from Python.
"""

import argparse
import importlib.util
import json
import os
import shutil
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

BLOCK_SECONDS = 0.25
REPEATS = 7


class Stopwatch:
    def __init__(self, tally: str) -> None:
        self.tally = tally
        self.seconds: dict[str, float] = {}

    def run(self, *args: str, name: str | None = None, stdin: str = "") -> str:
        started = time.monotonic()
        output = subprocess.check_output([self.tally, *args], input=stdin.encode())
        if name:
            self.seconds[name] = round(time.monotonic() - started, 3)
        return output.decode()

    def wallet(self, file: str, *args: str, name: str | None = None, stdin: str = "") -> Any:
        return json.loads(self.run("wallet", "-w", file, *args, "--json", name=name, stdin=stdin))

    def median(self, name: str, pay: Callable[[], object]) -> None:
        """A payment's wait depends on where in the block interval it starts, so these spread."""
        seconds = []
        for n in range(REPEATS):
            time.sleep(BLOCK_SECONDS * n / REPEATS)
            started = time.monotonic()
            pay()
            seconds.append(time.monotonic() - started)
        self.seconds[f"{name}, median of {REPEATS}"] = round(statistics.median(seconds), 3)


def time_commands(watch: Stopwatch, notes: int) -> None:
    def named(what: str) -> str:
        return f"{what}, {notes}"

    payer, shop, unread = named("payer"), named("shop"), named("unread")
    payers, shops = watch.wallet(payer, "new"), watch.wallet(shop, "new")
    shutil.copy(shop, unread)
    watch.wallet("issuer", "pay", payers["address"], str(100 * notes))
    watch.wallet(payer, "claim")
    rows = "".join(f"{shops['address']},100,order {n}\n" for n in range(notes))
    Path("payout.csv").write_text("address,amount,memo\n" + rows)

    watch.wallet(payer, "payout", "payout.csv", "--check", name=named("payout --check"))
    assert watch.wallet(payer, "payout", "payout.csv", name=named("payout"))["paid_now"] == notes
    assert watch.wallet(shop, "balance", name=named("first sync"))["unclaimed_notes"] == notes
    watch.wallet(shop, "balance", name=named("sync again"))
    for who, made in (("recipient", shops), ("payer", payers)):
        name = named(f"restore the {who}")
        watch.wallet(name, "restore", name=name, stdin=made["phrase"])
    watch.wallet(unread, "pay", payers["address"], "1", name=named("pay before a sync"))
    watch.wallet(shop, "balance")
    paid = watch.wallet(shop, "pay", payers["address"], "1")
    watch.median(named("pay"), lambda: watch.wallet(shop, "pay", payers["address"], "1"))
    lines = watch.run("wallet", "-w", shop, "watch", "--once", name=named("watch --once"))
    assert lines.count("\n") == notes
    table = watch.run("wallet", "-w", payer, "history", "--csv", name=named("history --csv"))
    assert table.count(",sent,") == notes

    fullest = watch.wallet(payer, "history", "--offline")[1]["height"]
    watch.run("block", "--dir", "net", str(fullest), name=named("block"))
    watch.run("account", "--dir", "net", shops["account"], name=named("account"))
    watch.run("audit", "--dir", "net", name=named("audit"))
    Path("receipt").write_text(watch.run("wallet", "-w", shop, "receipt", paid["key"]))
    watch.run("receipt", "verify", "receipt", name=named("receipt verify"))


def time_python(watch: Stopwatch) -> None:
    from tally_wallet import Payment, Wallet

    wallet = Wallet.load("issuer")
    payments = (Payment(key=f"python {n}", to=wallet.address(), amount=1) for n in range(REPEATS))
    watch.median("pay from Python", lambda: wallet.pay(next(payments)))
    wallet.release()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("tally", type=os.path.abspath)
    parser.add_argument("--notes", type=int, nargs="+", default=[10, 100_000])
    args = parser.parse_args()
    watch = Stopwatch(args.tally)
    with tempfile.TemporaryDirectory() as scratch:
        os.chdir(scratch)
        os.environ["TALLY_NETWORK"] = "net"
        command = [args.tally, "up", "--dir", "net"]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as network:
            try:
                assert network.stdout and "Tally is up" in network.stdout.readline()
                watch.wallet("issuer", "new", "--issuer-key", "net/operator/secrets/issuer.key")
                watch.wallet("issuer", "mint", "1000000000")
                if importlib.util.find_spec("tally_wallet"):
                    time_python(watch)
                for notes in args.notes:
                    time_commands(watch, notes)
            finally:
                network.terminate()
                network.wait()
    print(json.dumps(watch.seconds, indent=2))


if __name__ == "__main__":
    main()
