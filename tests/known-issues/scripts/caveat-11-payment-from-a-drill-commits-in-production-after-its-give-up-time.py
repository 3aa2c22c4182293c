"""A real phrase pays in a drill, with a give-up time of 20 s. Well after that, the job is read
from the drill's folder, sealed again to the real pool's public key, and sent to a real gateway.
No secret of the real network is used for that. `--control` pays from a new wallet in the drill,
as the manual says."""

import asyncio
import contextlib
import signal
import time

from harness.api import Caller, word
from harness.network import Network
from harness.program import tally, until
from harness.wallets import Device, issuer
from labs.common import CONTROL, came_about
from labs.on_harness import SCRATCH, run
from protocol.crypto import SealingKey, context_for
from protocol.encoding import Invalid, domain
from protocol.transactions import Intent, intent_id


def field(data, at):
    """Of protobuf, with a length of two bytes before it."""
    return data[at : at + (data[at - 2] & 127) + (data[at - 1] << 7)]


async def case(net):
    net.init(funded=0, gateways=1, dispatchers=1).start().ready()
    bank, ann, shop = issuer(net), Device(net, "ann").new(), Device(net, "shop").new()
    bank("pay", ann.address, 1000)
    until(lambda: ann.lines("claim") and ann("balance")["balance"])
    time.sleep(1)
    net.stop("replica-0")
    tally("backup", "save", f"--dir={net.folder}/replica-0", f"--store={SCRATCH}/saved")
    net.start().ready()

    (SCRATCH / "drill").mkdir()
    drill = Network(SCRATCH / "drill")
    await net.cleanup.enter_async_context(drill.cleanup)
    drill.operate("drill", f"--network={net.client}", f"--store={SCRATCH}/saved")
    drill.start(
        *(
            it.parent.name
            for it in drill.folder.glob("*/node.toml")
            if it.parent.name.split("-")[0] in ("replica", "gateway", "dispatcher", "prover")
        )
    ).ready()
    time.sleep(12)  # Gateways that have just started promise nothing.
    tester = Device(drill, "tester")
    if CONTROL:
        issuer(drill)("pay", tester.new().address, 1000)
        until(lambda: tester.lines("claim") and tester("balance")["balance"])
    elif tally(
        *tester._words, "restore", f"--network={drill.client}", stdin=ann.phrase, check=False
    ).returncode:
        return False, "the drill refuses a real phrase"
    drill.signal(
        signal.SIGSTOP, *drill.all("replica")
    )  # A stall of seconds, so that the gateway journals the job.
    said, began = (
        tester.attempt(
            "--give-up=20", "--timeout=5", "pay", shop.address, 700, "--key=test", "--no-wait"
        ),
        time.monotonic(),
    )
    print("in the drill:", said.stdout, said.stderr)
    if said.returncode == 1:
        return False, "the drill's wallet refuses to sign"
    drill.kill(*drill.running)
    await asyncio.sleep(35)

    caller, account = Caller(net), bytes.fromhex(tester("address")["account"])
    journal = b"".join(
        it.read_bytes()
        for it in drill.folder.glob("gateway-*/data/**/*")
        if it.is_file() and "accepted" in str(it)
    )
    came_about(account in journal, "the gateway did not journal the job")
    intent = field(journal, at := journal.index(b"\2" + caller.genesis.network[:4] + account))
    sealed, id, witness = (
        field(journal, at + len(intent) + 3),
        intent_id(caller.genesis.network, intent),
        None,
    )
    for secret in (
        key for it in drill.folder.glob("prover-*/secrets/*pool*") for key in it.read_text().split()
    ):
        with contextlib.suppress(Invalid):
            witness = SealingKey(bytes.fromhex(secret)).unseal(domain("sealed witness"), id, sealed)
    sealed = context_for(
        bytes.fromhex(net.public["genesis"]["parameters"]["pool"]), domain("sealed witness")
    ).seal(id, witness)
    answer = word(await caller.call(20, prove={"intent": intent, "sealed_witness": sealed}))
    years = (Intent.decode(intent).deadline - (await caller.tip()).clock_ms) / 31_557_600_000
    late, left = time.monotonic() - began - 20, ann.worth()
    return (
        left < 1000,
        f"{late:.0f} s past its give-up time the real network answered `{answer}`, and the "
        f"real account has {left} of 1000; there its deadline is {years:.0f} years away",
    )


run(case)
