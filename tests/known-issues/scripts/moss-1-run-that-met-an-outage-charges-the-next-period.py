"""A biller runs `mandate collect --key may` while no gateway answers, and is told to repeat it.
It repeats once that period is over. With --control only the prover is down for the first run."""

import signal
import time

from labs.common import CONTROL, came_about
from labs.wallet_net import Net, main

PERIOD = 30


def case():
    with Net(gateways=1) as net:
        gym, member = net.wallet("gym", 10), net.wallet("member", 1000)
        terms = f"--every={PERIOD}s", "--periods=3"
        mandate = member("mandate", "create", gym.address, 30, *terms)["hold"]
        ends = gym("holds", mandate)[0]["expires_time_ms"] / 1000
        (file := net.scratch / "run.csv").write_text(f"mandate,amount\n{mandate},25\n")
        collect = "mandate", "collect", file

        net.kill("prover-0" if CONTROL else "gateway-0", number=signal.SIGKILL)
        code, _ = gym.attempt("--timeout=2", "--give-up=3", *collect, "--key=may")
        came_about(code == 3 and time.time() < ends, f"the first run exited with {code}, or late")
        net.start().ready()
        time.sleep(max(0, ends + 1 - time.time()))
        runs = [gym.attempt(*collect, f"--key={key}") for key in ("may", "june")]
        came_about(all(code != 3 for code, _ in runs), f"a run ran out of time: {runs}")
        may, june = (answer for _, answer in runs)
        said = [it["uncharged"][0]["code"] if it["uncharged"] else "charged" for it in (may, june)]
        return said == ["hold_expired", "charged"], (
            f"in the second period the repeat of `may` gave {said[0]}, and `june` gave {said[1]}"
        )


main(case)
