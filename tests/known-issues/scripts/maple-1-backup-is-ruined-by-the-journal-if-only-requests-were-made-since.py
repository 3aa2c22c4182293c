"""A shop's wallet is backed up, makes requests, and is killed in a write. The backup is put in its
place, and the journal is played into it. In the control the shop also pays once after the backup.
With --newer the file that takes its place is a copy that has gone on elsewhere, and the control
deletes the journal. It needs strace, to kill at each sync in turn."""

import os
import shutil
import subprocess
import sys

from labs.books_lab import TALLY, Wallet, main
from labs.common import CONTROL, came_about


def case(lab):
    lab.network()
    shop = lab.funded("shop", 1000)
    backup, is_newer, user = shop.path.read_bytes(), "--newer" in sys.argv, shop
    if is_newer:
        user = Wallet(lab, "laptop")
        shutil.copy(shop.path, user.path)
    if CONTROL or is_newer:
        user("pay", lab.bank.address, 1, "--key=rent")
    for n in range(60):
        user("request", 5, f"--id=order-{n}", "--memo=" + "x" * 80)
    if is_newer:
        backup = user.path.read_bytes()
    before = {it: it.read_bytes() for it in shop.folder.iterdir()}
    journal, crashes, ruined = shop.folder / "tally.wallet-journal", 0, {}
    for sync in range(1, 6):
        for file, content in before.items():
            file.write_bytes(content)
        kill = "-e", "trace=fsync", "-e", f"inject=fsync:signal=KILL:when={sync}"
        command = TALLY, *shop.words, "request", "5", "--id=last"
        subprocess.run(
            ["strace", "-f", "-o", os.devnull, *kill, *command], capture_output=True, timeout=60
        )
        crashes += journal.stat().st_size > 0
        shop.path.write_bytes(backup)
        if CONTROL and is_newer:
            journal.unlink()
        done = shop.attempt("balance")
        if done.returncode != 0:
            ruined[sync] = done.stderr.strip()
    came_about(crashes, "no kill left a journal")
    return bool(ruined), f"{crashes} kills left a journal, and by sync the backup gave {ruined}"


main(case)
