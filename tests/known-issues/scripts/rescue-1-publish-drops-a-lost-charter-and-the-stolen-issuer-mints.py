"""After a forced resume, `credential publish` clears the alarm but drops the notary's charter.

The issuer's key was replaced in the lost blocks, so the old key mints again.
With --control the notary is up during the resume.
"""

import shutil
import time

from labs.common import CONTROL, SetupError, came_about, copy, need, say
from labs.rescue_net import Wallet, main, text, within


def case(net):
    net.init().start().ready()
    stolen, old_copy = net.root / "stolen.key", net.root / "old-copy"
    shutil.copy(net.dir / "operator/secrets/issuer.key", stolen)
    copy(net.dir, old_copy)
    net.snapshot()
    replaced = text(net.op("credential replace", "issuer"))
    came_about("not yet witnessed" not in replaced, "the notary did not get the replacement")
    time.sleep(2)

    net.roll_back()
    if not CONTROL:  # The store, which holds the notary, is not mounted.
        net.store.rename(net.root / "away")
        net.store.mkdir()
    net.start()
    say(text(net.op("backup resume", "--force", dir=old_copy)))
    if not CONTROL:
        shutil.rmtree(net.store)
        (net.root / "away").rename(net.store)
        within(20, lambda: "credential publish" in str(net.alarms()))
        say("alarm:", net.alarms().get("replica-0", "")[:160])
    published = net.op("credential publish", dir=old_copy, check=False)
    say("publish:", text(published))
    is_well = net.op("status", "--wait", 40, dir=old_copy, check=False).returncode == 0
    say(
        "publish, from the copy that replaced the issuer:",
        text(net.op("credential publish", check=False)),
    )

    def mints(name, key):
        try:
            wallet = Wallet(net, name, ("--issuer-key", key), client=old_copy / "client.json")
        except SetupError as refusal:
            need("not the key of this network's issuer" in str(refusal), refusal)
            say(name, "is told: that is not the key of this network's issuer")
            return False
        done = wallet.attempt("--give-up", 6, "--timeout", 6, "mint", 999_999)
        say(name, text(done)[:200])
        return done.returncode == 0

    old, new = mints("thief", stolen), mints("new-issuer", net.dir / "operator/secrets/issuer.key")
    need(old or new, "neither key mints")
    return old and published.returncode == 0 and is_well, (
        f"publish exited with {published.returncode}; status is "
        f"{'well' if is_well else 'not well'}; "
        f"the replaced issuer key {'MINTS' if old else 'is refused'}, and the new one "
        f"{'mints' if new else 'is refused'}"
    )


main(case)
