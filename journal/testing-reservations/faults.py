"""`faults.py NAME`: 25 phones a second on a pool that proves 20, while that fault strikes."""

import asyncio
import os
import shutil
import signal
import sys
from asyncio import sleep

from harness.network import Network
from harness.program import TALLY, tally
from phones import Phones, main, run, say

OLD = (os.environ.get("TALLY_0_6", ""),)


def wipe(net: Network, *nodes: str) -> None:
    net.kill(*nodes)
    for node in nodes:
        shutil.rmtree(net.folder / node / "data", ignore_errors=True)
    say("wiped", *nodes)


def leader(net: Network) -> str:
    return next((it for it in net.all("replica") if net.status(it).get("state") == "leader"), "")


async def calm(net: Network, _: Phones) -> None:
    pass


async def gateways(net: Network, _: Phones) -> None:
    for _turn in range(5):
        wipe(net, *net.all("gateway"))
        await sleep(1)
        net.start()
        await sleep(11)


async def in_turn(net: Network, _: Phones) -> None:
    for node in net.all("gateway") * 5:
        wipe(net, node)
        await sleep(2)
        net.start()
        await sleep(2)


async def pauses(net: Network, _: Phones) -> None:
    for node in net.all("gateway") * 3:
        net.signal(signal.SIGSTOP, node)
        await sleep(4)
        net.signal(signal.SIGCONT, node)
        await sleep(2)


async def replicas(net: Network, _: Phones) -> None:
    for node in net.all("replica") * 2:
        wipe(net, node)
        await run(net.start().ready)
        await sleep(2)
        while await run(net.metric, node, "jobs_lacking"):
            await sleep(0.5)
        say(node, net.metric(node, "reservations"), net.metric(node, "stored_jobs"))
    wipe(net, *net.all("gateway"))
    net.start()


async def everything(net: Network, _: Phones) -> None:
    for pause in (25, 15, 0):
        wipe(net, *net.all("gateway"))
        net.kill(*net.running)
        await run(net.start().ready)
        say("ready")
        await sleep(pause)


async def leaders(net: Network, _: Phones) -> None:
    for node in net.all("gateway") * 2:
        first = await run(leader, net)
        wipe(net, node)
        net.kill(*[first] * bool(first))
        await sleep(3)
        await run(net.start().ready)
        await sleep(4)


async def zone(net: Network, _: Phones) -> None:
    await sleep(20)
    wipe(net, await run(leader, net), "gateway-0", "dispatcher-0")
    await sleep(15)
    wipe(net, "gateway-1")


async def dispatchers(net: Network, _: Phones) -> None:
    for nodes in (["dispatcher-0"], ["dispatcher-1", "gateway-0"], net.all("dispatcher")) * 2:
        wipe(net, *nodes)
        await sleep(2)
        net.start()
        await sleep(8)


async def pool_and_gateways(net: Network, _: Phones) -> None:
    for _turn in range(2):
        await sleep(20)
        wipe(net, *net.all("dispatcher"), *net.all("gateway"))
        net.start()


async def rolling(net: Network, _: Phones) -> None:
    for node in [it for role in ("replica", "dispatcher", "gateway") for it in net.all(role)] * 2:
        await run(net.stop, node)
        await run(net.start().ready)
        say("restarted", node)


async def controls(net: Network, phones: Phones) -> None:
    await sleep(10)
    last = [it for it in phones.record if it.was_told("accepted")][-3:]
    frozen = {it.made.intent.account.hex() for it in last}
    for account in frozen:
        await run(net.operate, "control freeze", account)
    await run(net.operate, "credential revoke", "gateway-0")
    say("revoked")
    phones.names.remove("gateway-0")
    await sleep(15)
    wipe(net, "gateway-1")
    net.start()
    await sleep(15)
    for account in frozen:
        await run(net.operate, "control unfreeze", account)
    say("thawed", [it[:8] for it in frozen])
    net.kill("gateway-0")


async def rulebook(net: Network, _: Phones) -> None:
    await sleep(10)
    task = asyncio.create_task(run(net.attempt, "tier base", "--balance-cap=10"))
    await sleep(5)
    wipe(net, *net.all("gateway"))
    net.start()
    await sleep(5)
    net.kill(await run(leader, net))
    net.start()
    say(await task)


async def backup(net: Network, phones: Phones) -> None:
    await sleep(48)
    await run(net.stop, "replica-0")
    folders = f"--dir={net.folder}/replica-0", f"--store={net.scratch}/saved"
    await run(tally, "backup", "save", *folders)
    jobs = b"".join(it.read_bytes() for it in (net.folder / "replica-0/data/jobs").iterdir())
    last = [it.made.intent.encode() for it in phones.record if it.was_told("accepted")][-300::10]
    places = [jobs.find(it) + len(it) for it in last if it in jobs]
    samples = [jobs[it + 60 : it + 92] for it in places]
    files = [it for it in net.scratch.rglob("*") if it.is_file()]

    def holds(path: "os.PathLike[str]") -> bool:
        try:
            with open(path, "rb") as file:
                data = file.read()
        except OSError:
            return False
        return any(it in data for it in samples)

    holders = await run(lambda: {str(it.parent) for it in files if holds(it)})
    say(len(samples), "witnesses sought in", len(files), "files:", holders)
    shutil.rmtree(net.folder / "replica-0/data")
    await run(tally, "backup", "restore", *folders)
    await run(net.start().ready)
    await sleep(3)
    say("restored", net.metric("replica-0", "reservations"), net.metric("replica-0", "stored_jobs"))
    wipe(net, "replica-1", "mirror-0", *net.all("gateway"))
    net.start()


async def upgrade(net: Network, _: Phones, stop: str = "stop") -> None:
    net.program = (TALLY,)
    for role in ("replica", "dispatcher", "gateway", "prover"):
        for node in net.all(role):
            await run(getattr(net, stop if role == "gateway" else "stop"), node)
            await run(net.start(node).ready)
            say("upgraded", node)
    say(await run(net.attempt, "upgrade", "--finish"))


async def upgrade_kill(net: Network, phones: Phones) -> None:
    await upgrade(net, phones, "kill")


async def upgrade_wipe(net: Network, phones: Phones) -> None:
    """The manual lets a gateway's disk go after the last step."""
    await upgrade(net, phones)
    await sleep(3)
    wipe(net, *net.all("gateway"))
    net.start()


async def case(net: Network) -> None:
    name = sys.argv[1]
    net.program = OLD if name.startswith("upgrade") else (TALLY,)
    mirrors = ["--mirrors=127.0.0.1"] * (name == "backup")
    net.init(*mirrors, funded=2600, gateways=3).start(program=net.program).ready()
    await sleep(10 * name.startswith("upgrade"))
    phones = await Phones(net).begin()
    await phones.fund_notes(phones.wallets[:-1:10])
    life_s = float(os.environ.get("LIFE", 90))
    load = asyncio.create_task(phones.surge(25, 90, life_s))
    await sleep(15)
    await globals()[name](net, phones)
    await load
    await phones.judge()


main(case)
