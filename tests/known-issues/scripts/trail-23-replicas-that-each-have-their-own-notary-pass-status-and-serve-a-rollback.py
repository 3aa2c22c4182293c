"""`set-store /full/path`, where that path is a folder on each machine's own disk, as when a
share was never mounted. Each replica has a mount namespace (`unshare -rm`), in which its own
folder is bound to that path.

With --control one shared folder is bound there."""

from labs.common import CONTROL
from labs.rescue_net import main, text


def case(net):
    spawn = net.spawn

    def on_its_machine(*line, log):
        (folder := net.root / "shared" if CONTROL else net.hosts / f"{log}-store").mkdir(
            exist_ok=True
        )
        bind = (
            "unshare",
            "-rm",
            "sh",
            "-c",
            'mount --bind "$1" "$2" && shift 2 && exec "$@"',
            "sh",
            folder,
            net.store,
        )
        return spawn(*bind, *line, log=log)

    net.spawn = on_its_machine
    net.init().start()
    status = net.op("status", "--wait", 30, check=False)
    return (
        not CONTROL and status.returncode == 0,
        f"the first status exited with {status.returncode}: {text(status)[:100]}",
    )


main(case)
