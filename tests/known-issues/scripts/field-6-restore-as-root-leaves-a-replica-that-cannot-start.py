"""A replica runs as its own user, as under ops/tally@.service. Root stops it, restores it and
starts it.

It must serve, or the restore must refuse. With --control its own user restores it. It needs
root."""

import os
import shutil
import signal

from labs.common import CONTROL
from labs.field_net import TALLY, main, sh

AS_TALLY = "setpriv", "--reuid=7400", "--regid=7400", "--clear-groups"


def case(net):
    folder, saved = net.init().folder / "replica-2", net.scratch / "saved"
    saved.mkdir()
    sh("chown", "-R", "7400:7400", net.folder, saved)
    net.program = shutil.copy(TALLY, net.scratch)  # Where that user can reach it.
    net.before = lambda node: AS_TALLY
    net.up().stop("replica-2", number=signal.SIGTERM)
    words, env = (
        (f"--dir={folder}", f"--store={saved}/backups"),
        {**os.environ, "TMPDIR": str(saved)},
    )
    sh(*AS_TALLY, net.program, "backup", "save", *words, env=env)
    sh("find", folder / "data", "-mindepth", "1", "-delete")
    restore = sh(
        *AS_TALLY * CONTROL, net.program, "backup", "restore", *words, env=env, check=CONTROL
    )
    if restore.returncode:
        return True, f"the restore refused: {restore.stderr}"
    is_well = net.start().operate("status", "--wait=20", check=False).returncode == 0
    last = net.log("replica-2").strip().splitlines()[-1].replace(str(net.folder), "net")
    return is_well, "the restore exited 0, and the replica " + (
        "serves" if is_well else f"says: {last[:300]}"
    )


main(case)
