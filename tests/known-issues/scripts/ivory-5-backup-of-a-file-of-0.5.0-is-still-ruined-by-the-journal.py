"""A wallet of 0.5.0 is backed up. The new release makes requests with it, and is killed in a write.
The backup is put in its place, and the journal is played into it. In the control the new release
first runs `balance`, which raises the file's version. It needs strace, and 0.5.0 as TALLY_0_5."""

import os
import subprocess
from pathlib import Path

from labs.common import CONTROL, came_about
from labs.wallet_net import TALLY, Device, Net, main


def case():
    with Net() as net:
        shop = Device(net, "shop")
        shop.program = os.environ["TALLY_0_5"]
        shop("new", f"--network={net.client}")
        backup, shop.program = shop.path.read_bytes(), TALLY
        if CONTROL:
            shop("balance")
        for n in range(60):
            shop("request", 5, f"--id=order-{n}", "--memo=" + "x" * 80)
        kill = "-e", "trace=fsync", "-e", "inject=fsync:signal=KILL:when=4"
        command = TALLY, *shop.words, "request", "5", "--id=last"
        subprocess.run(
            ["strace", "-f", "-o", os.devnull, *kill, *command], capture_output=True, timeout=60
        )
        came_about(Path(f"{shop.path}-journal").stat().st_size, "the kill left no journal")
        shop.path.write_bytes(backup)
        code, answer = shop.attempt("balance")
        return code == 0, f"the backup gave {code}, {answer}"


main(case)
