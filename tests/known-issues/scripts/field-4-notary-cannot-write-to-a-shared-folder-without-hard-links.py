"""A network of 0.4.0 keeps its store on a mount with no hard links, and is upgraded. `tally
status` must pass.

With --control the store is a plain folder. It needs root, FUSE and rclone, whose mount has no
hard links."""

import os
import signal

from labs.common import CONTROL
from labs.field_net import HOST, TALLY, main, sh, within
from labs.field_s3 import back_up_often


def case(net):
    mount, share = net.scratch / "mnt", net.scratch / "share"
    mount.mkdir()
    share.mkdir()
    if not CONTROL:
        options = (
            "--config=/dev/null",
            f"--cache-dir={net.scratch}/cache",
            "--vfs-cache-mode=writes",
        )
        net.spawn("rclone", "mount", share, mount, *options, log="rclone")
        assert within(10, lambda: os.path.ismount(mount)), net.log("rclone")
    try:
        net.program = os.environ["TALLY_OLD"]
        net.init(timer=False).operate("backup set-store", mount)
        back_up_often(net)
        net.up()

        def check():
            return (
                sh(
                    net.program, "backup", "check", f"--dir={net.folder}/replica-0", check=False
                ).returncode
                == 0
            )

        assert within(60, check, 2), "0.4.0 cannot use the store either"
        net.program = TALLY
        for node in net.nodes:
            net.stop(node, number=signal.SIGTERM)
            net.start()
            assert within(
                30,
                lambda: net.operate("status", check=False).stdout.count(" yes ") == len(net.nodes),
            )
        net.operate("upgrade")
        status = net.operate("status", "--wait=20", check=False)
        issue = net.operate("credential issue", "prover", f"--host={HOST}", check=False)
    finally:
        net.stop()
        sh("umount", "-l", mount, check=False)
    alarm = next(
        (
            it.split("ALARM:")[1].replace(str(mount), "STORE")
            for it in status.stdout.splitlines()
            if "ALARM:" in it
        ),
        "none",
    )
    return (
        status.returncode == issue.returncode == 0,
        f"status exited {status.returncode}, `credential issue` {issue.returncode}, and the "
        f"alarm was: {alarm}",
    )


main(case)
