"""Replicas, and the operator's commands."""

import json
import os
import re
import shutil
import socket
import time

import pytest

from harness.api import Caller, accounts
from harness.losses import restored, resume, rolled_back
from harness.network import HOST, Network
from harness.program import tally, until, within
from harness.relay import copy, relay
from harness.verdict import expect, known
from harness.wallets import Device, issuer
from protocol.encoding import decode
from protocol.headers import Receipt, SignedHeader
from protocol.transactions import Intent, Note, intent_id


@known("record-12")
async def test_a_replica_is_rebuilt_over_links_that_keep_breaking(net: Network) -> None:
    """Each connection breaks after 1 MB, which is less than the checkpoint's file of accounts."""
    net.init(funded=50_000)
    for replica in net.all("replica"):
        with (net.folder / replica / "node.toml").open("a") as config:
            config.write("[settings]\ncheckpoint_blocks = 20\nretained_log_bytes = 4096\n")
    limit, carried = float("inf"), 0

    def carry(near: socket.socket, far: socket.socket) -> None:
        sent = 0

        def count(piece: bytes, _: bool) -> bytes:
            nonlocal sent, carried
            sent, carried = sent + len(piece), carried + len(piece)
            if sent > limit:
                raise ConnectionResetError
            return piece

        copy(near, far, count)

    relays = json.dumps([relay(net, replica, carry) for replica in net.all("replica")])
    for replica in net.all("replica"):
        path = net.folder / replica / "node.toml"
        path.write_text(re.sub(r"(?m)^replicas = .*", f"replicas = {relays}", path.read_text()))
    net.start().ready()
    until(lambda: net.status("replica-0")["height"] > 100)
    net.kill("replica-2")
    shutil.rmtree(net.folder / "replica-2/data")
    limit, carried = 1e6, 0
    net.start("replica-2")
    is_ready = within(30, lambda: net.status("replica-2").get("ready"))
    expect(is_ready, f"it is not ready after 30 s, in which its links carried {carried} bytes")


@known("ledger-1")
async def test_replicas_serve_nobody_after_a_rollback_of_their_whole_folders(net: Network) -> None:
    net.init().start().ready()
    bank = issuer(net)
    with rolled_back(net):
        bank("mint", 700)
    serves = within(20, lambda: net.status("replica-0").get("ready"))
    expect(not serves, "the replicas serve a chain that lacks a committed transaction")


@known("operator-10")
async def test_an_old_copy_of_the_operators_folder_begins_no_second_chain(net: Network) -> None:
    net.init()
    unused = shutil.copytree(net.folder, net.scratch / "unused")
    issuer(net.start().ready())
    net.kill(*net.running)
    shutil.rmtree(net.folder)
    unused.rename(net.folder)
    net.start()
    status = tally("status", f"--dir={net.folder}", "--wait=20", check=False)
    expect(status.returncode, "the network has begun again from block 0")


@known("ledger-5")
async def test_two_keys_of_five_prove_no_receipt(net: Network) -> None:
    """The keys are two of the first three. Their receipt has a true one's amount raised."""
    net.init().start().ready()
    bank = issuer(net)
    bank("pay", Device(net, "shop").new().address, 1, "--key=true")
    true = json.loads(bank.attempt("receipt", "true").stdout)
    net.operate("replicas add", f"{HOST},{HOST}", net.ports(4))
    net.start().ready()
    until(lambda: any(len(net.status(it)["details"]["voters"]) == 5 for it in net.all("replica")))
    net.operate("credential publish")

    note = decode(Note.read, bytes.fromhex(true["note"]))._replace(amount=10**6)
    intent = Intent.decode(bytes.fromhex(true["statement"]))
    outputs = [intent.outputs[0]._replace(commitment=note.commitment())]
    statement = intent._replace(outputs=outputs).encode()
    tip = await Caller(net).tip()
    root = intent_id(tip.network, statement)
    header = tip._replace(height=tip.height + 40, transaction_count=1, transaction_root=root)
    keys = [net.key(f"replica-{place}/secrets/signing.key") for place in (0, 1)]
    block = SignedHeader(
        header, [(place, key.sign(header.hash())) for place, key in enumerate(keys)]
    )
    false = {
        "statement": statement,
        "note": note.encode(),
        "receipt": Receipt(block, 0, []).encode(),
    }
    path = net.scratch / "receipt.json"
    path.write_text(json.dumps(true | {name: value.hex() for name, value in false.items()}))
    verdict = tally("receipt", "verify", path, f"--network={net.client}", check=False)
    expect(verdict.returncode, verdict.stdout)


@known("tools-2")
@pytest.mark.skipif("TALLY_447D41E" not in os.environ, reason="needs TALLY_447D41E, that program")
async def test_the_pools_key_is_not_ended_under_an_old_unlisted_prover(net: Network) -> None:
    """That prover runs from a copy of a listed one's folder, as a scaler's provers do."""
    net.init().start().ready()
    bank, unlisted = issuer(net), net.scratch / "unlisted"
    shutil.copytree(net.folder / "prover-0", unlisted)
    options = [f"--dir={unlisted}", "--name=node-1", "--no-metrics", "--supervised"]
    net.spawn(os.environ["TALLY_447D41E"], "prover", *options, log="unlisted")
    net.operate("credential replace", "pool")
    time.sleep(3)
    shutil.copytree(net.folder / "prover-0", unlisted, dirs_exist_ok=True)
    tally("credential", "replace", "pool", "--finish", f"--dir={net.folder}", check=False)
    bank("balance")
    net.kill("prover-0")
    minted = bank.attempt("--give-up=15", "mint", 1)
    expect("do not open" not in minted.stderr, minted.stderr)


@known("chain-1")
async def test_a_control_that_finds_a_rollback_keeps_the_earlier_freezes(net: Network) -> None:
    net.init(funded=2).start().ready()
    thief, other = (it.account.hex() for it in accounts(net))
    with rolled_back(net):
        net.operate("control freeze", thief)
    until(lambda: all(net.status(it).get("ready") for it in net.all("replica")))
    tally("control", "freeze", other, f"--dir={net.folder}", check=False)
    resume(net, net.folder)
    expect(thief in net.operate("control show"), "the freeze is gone after the resume")


@known("chain-2")
async def test_a_resume_from_a_second_folder_keeps_the_backups_freezes(net: Network) -> None:
    net.init(funded=5).start().ready()
    thief, *others = (it.account.hex() for it in accounts(net))
    second = net.scratch / "second"
    shutil.copytree(net.folder / "operator", second / "operator")
    for account in thief, *others:
        net.operate("control freeze", account)
    for verb in "unfreeze", "freeze":
        tally("control", "show", f"--dir={second}")
        net.operate(f"control {verb}", thief)
    with restored(net):
        pass
    resume(net, second)
    expect(thief in net.operate("control show"), "the freeze is gone after the resume")
