"""A charge is refused as `key_reused` because the very same command has committed on another
device.

The first device is paused as a period ends, and the command is repeated on a second one. With
--control the same pause and repeat happen in the middle of a period."""

import json
import signal
import time

from labs.common import CONTROL
from labs.wallet_net import Net, main


def case():
    with Net() as net:
        member, first = net.wallet("member", 10**6), net.wallet("first", 10)
        to, second, trials = first.address, first.twin("second"), []
        for number in range(3):
            mandate = member("mandate", "create", to, 30, "--every=8s", "--periods=3")["hold"]
            end = first("holds", mandate)[0]["expires_time_ms"] / 1000
            command = "mandate", "charge", mandate, 25, f"--key=may-{number}"
            first.log.unlink(missing_ok=True)
            time.sleep(max(0, end - (6 if CONTROL else 0.15) - time.time()))
            process = first.spawn(*command)
            time.sleep(0.15)
            process.send_signal(signal.SIGSTOP)
            time.sleep(1.5)
            repeated = second.attempt(*command)[1]
            process.send_signal(signal.SIGCONT)
            code = process.wait(60)
            answer = next(
                json.loads(it) for it in first.log.read_text().splitlines() if it.startswith("{")
            )
            later = first.attempt(*command)[1]
            taken = [it["captured"] for it in member("holds", mandate)]
            trials.append((answer["status"], repeated["status"], taken))
            if sum(taken) and answer["status"] not in ("committed", "unknown"):
                return False, (
                    f"the first device exited {code} with {answer['code']}: "
                    f"{answer['error']!r}. The second said "
                    f"{repeated['status']}, the periods paid {taken}, and a repeat on the "
                    f"first says {later['status']}"
                )
        return True, f"both devices agreed: {trials}"


main(case)
