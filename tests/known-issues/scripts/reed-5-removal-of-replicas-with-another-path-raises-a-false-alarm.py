"""Two added replicas have the one shared store mounted at another path than the first three.
They are removed again. Nothing has moved, so no alarm may remain. It needs root, for their
mounts.

With --control they use the same path. With --everywhere the second path leads to the store on
every machine, and two replicas are then added there again."""

import sys
import time

from labs.caveat_net import main, within
from labs.common import CONTROL, say

EVERYWHERE = "--everywhere" in sys.argv


def add(net, path):
    had = set(net.all("replica"))
    net.op("replicas add", "127.0.0.1,127.0.0.1")
    for node in (added := sorted(set(net.all("replica")) - had)):
        net.deploy(node)
        toml = net.hosts / node / "node.toml"
        toml.write_text(toml.read_text().replace(str(net.store), str(path)))
        if not (CONTROL or EVERYWHERE):
            mount = f'mount --bind {net.store} {path} && exec "$@"'
            net.before[node] = ["unshare", "--mount", "sh", "-c", mount, "sh"]
        net.start(node)
    net.ready(90)
    time.sleep(11)
    return added


def case(net):
    net.up()
    other = net.root / "other-path"
    other.symlink_to(net.store) if EVERYWHERE else other.mkdir()
    added = add(net, net.store if CONTROL else other)
    say("alarms with five:", net.alarms())
    net.op("replicas remove", ",".join(added))
    net.stop(*added)
    time.sleep(25)
    if EVERYWHERE:
        add(net, other)
        within(320, net.alarms)
    alarms = net.alarms()
    return bool(alarms), f"status gives {net.op('status', check=False).rc}; alarms: {alarms}"


main(case)
