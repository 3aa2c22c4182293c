"""The issuer's mints reach a wallet of 0.6.0 too: on a device of its own, and on a killed server's file."""

import json
import os
import shutil
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness.network import Network
from harness.wallets import Device, issuer
from phones import main, run, say
from servers import Server

OLD = (os.environ["TALLY_0_6"],)


def told(device: Device, key: str) -> str:
    def once(*more: str) -> str:
        answer = json.loads(device.attempt("mint", 100, f"--key={key}", *more).stdout)
        return answer.get("error", "committed").replace(key, "K")

    return f"{once()}; again: {once('--again')}"


def play(net: Network) -> None:
    bank, old, keys = issuer(net), Device(net, "old"), []
    old.program = OLD
    old.new(f"--issuer-key={net.folder}/operator/secrets/issuer.key")
    server, pool = Server(bank), ThreadPoolExecutor(50)

    def mints(turn: str) -> list:
        keys.extend(f"{turn}-{it}" for it in range(40))
        return [pool.submit(server, "mints", {"amount": 100, "key": it}) for it in keys[-40:]]

    answers = Counter()
    for turn in range(12):
        calls = mints(f"race{turn}")
        time.sleep(turn % 4 * 0.05)
        answers[told(old, keys[-1])] += 1
        answers.update(f"the server: {it.result().get('status')}" for it in calls)
    say(answers, server("supply")["supply"], "of", 10**9 + 100 * len(keys))
    for turn in range(6):
        calls = mints(f"kill{turn}")
        time.sleep(0.1 + turn * 0.08)
        server.stop()
        copy = Device(net, f"copy{turn}")
        for it in net.scratch.glob("issuer.wallet*"):
            shutil.copy(it, str(it).replace("issuer.wallet", copy.path.name))
        copy.program = OLD
        say(Counter(told(copy, it) for it in (*keys[-40::13], keys[20])))
        server.start()
        say(Counter(it.result().get("status") for it in calls))
    say(server("supply")["supply"], "of", 10**9 + 100 * len(keys))


async def case(net: Network) -> None:
    net.init(funded=0, slots=16).start().ready()
    await run(play, net)


main(case)
