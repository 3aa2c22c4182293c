"""`once.py NAME`: 200 payments are accepted on a pool that proves 5 a second. Then that happens."""

import asyncio
import shutil
import signal
import struct
import subprocess
import sys
import time
import uuid
from asyncio import sleep
from dataclasses import replace
from pathlib import Path

from client.wallet import Transaction
from harness import losses
from harness.api import payment
from harness.network import Network
from harness.program import TALLY
from phones import Phones, main, run, say
from protocol.crypto import Signer
from protocol.pages import proved_page


def reserved(net: Network) -> list[float]:
    return [net.metric(it, "reservations") for it in net.all("replica") if it in net.running]


def rebooted(net: Network) -> tuple[str, ...]:
    library, boot, date = (net.scratch / it for it in ("preload.so", "boot", "date"))
    source = Path(__file__).parents[2] / "tests/independent/one_machine/preload.c"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
    boot.write_text(str(uuid.uuid4()))
    date.write_bytes(struct.pack("q", 0))
    return "env", f"LD_PRELOAD={library}", f"BOOT_FILE={boot}", f"DATE_FILE={date}", TALLY


async def juniper(net: Network, _: Phones) -> None:
    """Only the dispatchers' and the provers' machines run on."""
    program = rebooted(net)
    net.kill(*net.all("replica"), *net.all("gateway"))
    await sleep(5)
    await run(net.start(program=program).ready)


async def beacon(net: Network, phones: Phones) -> None:
    """Two gateways stay away, the third restarts, and other devices claim."""
    net.signal(signal.SIGSTOP, "prover-0")
    net.kill(*net.all("gateway"))
    phones.names = ["gateway-2"]
    await sleep(5)
    net.start("gateway-2")
    await sleep(35)
    for sent in phones.record[-40:]:
        wallet = sent.made.plan.wallet
        listed = await phones.call("gateway-2", get_notes={"tag": wallet.address.mailbox()})
        page, wallet.state = proved_page(wallet.genesis, listed.notes), sent.made.witness.old
        consumes = {page.notes[0].position: phones.notes[wallet.account]}
        claim = payment(wallet, phones.tip, 300, page, pays=[], consumes=consumes)
        phones.tasks.append(asyncio.create_task(phones.send(claim, "claim", 60)))
    say("the prover's exit code is", net.running["prover-0"].poll())
    net.signal(signal.SIGCONT, "prover-0")


async def moves(net: Network, phones: Phones) -> None:
    """How long jobs take to move, after a kill, a pause and a stop."""
    live = net.all("gateway")
    net.kill("gateway-2")
    net.start("gateway-2")
    await sleep(6)
    for how in (signal.SIGKILL, signal.SIGSTOP):
        node = max(live, key=lambda it: net.metric(it, "gateway_jobs"))
        live.remove(node)
        held, began = net.metric(node, "gateway_jobs"), time.monotonic()
        before = sum(net.metric(it, "transactions_taken_up_total") for it in live)
        net.signal(how, node)
        seen = {}
        while time.monotonic() < began + 9:
            moved = sum(net.metric(it, "transactions_taken_up_total") for it in live) - before
            seen.setdefault(moved, round(time.monotonic() - began, 1))
            await sleep(0.1)
        say(how.name, node, "held", held, "moved by", seen)
    phones.names = live


async def links(net: Network, _: Phones) -> None:
    ports = [f":{net.address(it)[1]} " for it in net.all("gateway")]
    lines = subprocess.run(["ss", "-tnpH"], capture_output=True, text=True).stdout.splitlines()
    for node in net.all("gateway"):
        own = [it.split()[4] + " " for it in lines if f"pid={net.running[node].pid}," in it]
        say(node, len(own), "links, to gateways:", [it for it in own if it[9:] in ports])


async def strangers(net: Network, phones: Phones) -> None:
    """Forged payments of free accounts, and forged cancels and witnesses of reserved ones."""
    real, sends = list(phones.record), []

    def forged(made: Transaction) -> Transaction:
        return replace(made, witness=replace(made.witness, signature=Signer().sign(made.id)))

    for sent in real[-60:]:
        wallet = sent.made.plan.wallet
        child = forged(payment(wallet, phones.tip, 60))
        wallet.state = sent.made.witness.old
        cancel = forged(payment(wallet, phones.tip, 60, pays=[]))
        free = forged(payment(phones.wallets.pop(), phones.tip, 60))
        for kind, made in ("child", child), ("cancel", cancel), ("free", free):
            sends.append(phones.send(made, f"forged {kind}", 5))
        sends.append(phones.send(forged(sent.made), "forged witness", 5))
    say("before", reserved(net))
    done = await asyncio.gather(*sends)
    say("after", reserved(net), {(it.kind, heard[2]) for it in done for heard in it.heard})
    phones.record[:] = [it for it in phones.record if it.kind != "forged witness"]
    for sent in real[-10:]:
        sent.made.plan.wallet.state = sent.made.witness.new
        await phones.send(
            payment(sent.made.plan.wallet, phones.tip, 200), "later", 4, sent.heard[-1][1]
        )
    net.kill(*net.all("gateway"))
    net.start()


async def resume(net: Network, phones: Phones) -> None:
    """Every disk is lost. Accepted payments may end, but no account may stay locked."""
    net.signal(signal.SIGSTOP, "prover-0")
    await sleep(62)
    await run(losses.save, net)
    await run(losses.restore, net)
    await run(losses.resume, net, net.folder)
    await sleep(5)
    say("resumed", reserved(net))
    sends = []
    for sent in phones.record[-10:]:
        sent.made.plan.wallet.state = sent.made.witness.old
        sends.append(phones.send(payment(sent.made.plan.wallet, phones.tip, 60), "anew", 30))
    say([it.heard[-1][2] for it in await asyncio.gather(*sends)])


async def long_wait(net: Network, phones: Phones) -> None:
    """No prover for 130 s, over checkpoints and rewrites of the job files."""
    net.kill("prover-0")
    await sleep(70)
    net.kill(*net.running)
    net.start(*[it for it in net.nodes if it != "prover-0"])
    await sleep(30)
    for node in net.all("replica"):
        net.kill(node)
        shutil.rmtree(net.folder / node / "data")
        net.start(node)
        await sleep(10)
        say(node, net.status(node)["state"], reserved(net), net.metric(node, "stored_jobs"))
    net.kill(*net.all("gateway"))
    net.start()


async def hasty(net: Network, phones: Phones) -> None:
    """Replicas are emptied in turn, each as soon as status passes and it lacks no job."""
    for node in net.all("replica"):
        net.kill(node)
        shutil.rmtree(net.folder / node / "data")
        await run(net.start().ready)
        while net.metric(node, "jobs_lacking"):
            await sleep(0.05)
        page = net._page(node, "metrics").splitlines()
        say(node, [it for it in page if it.startswith(("tally_jobs_lacking", "tally_stored_jobs"))])
    await sleep(3)
    say("stored", [net.metric(it, "stored_jobs") for it in net.all("replica")], reserved(net))
    net.kill(*net.all("gateway"))
    net.start()


async def when_ready(net: Network, phones: Phones) -> None:
    """With no gateway, replicas are emptied in turn, each the moment that the last says "ready"."""
    net.kill(*net.all("gateway"))
    for node in net.all("replica") * 3:
        net.kill(node)
        shutil.rmtree(net.folder / node / "data")
        net.start(node)
        began = time.monotonic()
        while not net.status(node).get("ready"):
            await sleep(0.01)
        say(node, f"{time.monotonic() - began:.1f} s", net.metric(node, "stored_jobs"))
    net.start()


async def states(net: Network, seconds: int) -> None:
    last = None
    for _ in range(seconds):
        now = [net.status(it).get("state") for it in net.all("replica")]
        if now != last:
            say(now, [net.status(it).get("alarm") for it in net.all("replica")])
        last = now
        await sleep(1)
    status = await run(net.attempt, "status")
    say(status.returncode, status.stdout, status.stderr)


async def unwritable(net: Network, _: Phones) -> None:
    """Two replicas start, in turn, with a folder of jobs that they cannot make."""
    net.signal(signal.SIGSTOP, "prover-0")
    for node in "replica-0", "replica-1":
        net.kill(node)
        shutil.rmtree(jobs := net.folder / node / "data/jobs")
        jobs.symlink_to(net.scratch / "nowhere/jobs")
        net.start()
        await states(net, 15)
    net.signal(signal.SIGCONT, "prover-0")
    await states(net, 10)
    await states(net, 60)


async def only_the_dead(net: Network, _: Phones) -> None:
    """Only a replica that is down has the jobs."""
    net.signal(signal.SIGSTOP, "prover-0")
    await sleep(3)
    net.kill("replica-0", "replica-4")
    for node in net.all("replica")[:4]:
        shutil.rmtree(net.folder / node / "data/jobs")
    net.start("replica-0")
    await states(net, 30)
    net.kill(*net.all("gateway"))
    net.start(*net.all("gateway"))
    net.signal(signal.SIGCONT, "prover-0")
    await states(net, 20)
    net.start()
    await states(net, 10)


async def case(net: Network) -> None:
    replicas = 5 if sys.argv[1] == "only_the_dead" else 3
    net.init(funded=400, replicas=replicas, gateways=3, slots=1).start().ready()
    phones = await Phones(net).begin()
    await phones.fund_notes(phones.wallets[-201:-1])
    life_s = 70 if sys.argv[1] == "hasty" else 600
    for _ in range(10):
        made = [payment(phones.wallets.pop(), phones.tip, life_s) for _ in range(20)]
        await asyncio.gather(*(phones.send(it, "single") for it in made))
    say("reserved", reserved(net))
    await globals()[sys.argv[1]](net, phones)
    await phones.judge()
    say("left", reserved(net), [net.metric("replica-0", "stored_job_bytes")])


main(case)
