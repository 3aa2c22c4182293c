"""Two accounts' devices are both called device-0, from 0.4.0. Once one is revoked, `revoke
device-0` no longer asks for the key, and revokes the other.

--control leaves out the first revocation."""

from labs.common import CONTROL, copy, say
from labs.rollout_net import NEW, OLD, main, text


def case(net):
    net.init(OLD).start().ready()
    ann, bob, second = net.wallet("ann"), net.wallet("bob"), copy(net.dir, net.root / "second")
    for wallet, folder in [(ann, net.dir), (bob, second)]:
        say(
            text(
                net.op(
                    "credential issue device",
                    "--account",
                    wallet.address,
                    "--out",
                    f"{wallet.file}.json",
                    dir=folder,
                )
            )
        )
    [anns, bobs] = [
        next(key for name, _, key in net.credentials(it) if name == "device-0")
        for it in [net.dir, second]
    ]
    net.roll(NEW)
    net.op("upgrade")
    net.op("upgrade", "--finish", dir=second)
    if not CONTROL:
        say(text(net.op("credential revoke", anns)))
    done = net.op("credential revoke", "device-0", check=False)
    say(f"revoke device-0: exit {done.returncode}:", text(done))
    state = next(state for _, state, key in net.credentials() if key == bobs)
    return (
        state == "revoked",
        f"`revoke device-0` exited with {done.returncode}, and the other account's device is "
        f"{state}",
    )


main(case)
