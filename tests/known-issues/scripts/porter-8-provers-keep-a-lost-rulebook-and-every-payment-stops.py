"""The operator sets a tier. The replicas, their store and the operator's folder then go back to
a snapshot from before that, and the operator resumes with --force. Every server restarts but the
prover. `--control` sets no tier."""

import asyncio
import shutil

from harness.wallets import issuer
from labs.common import CONTROL
from labs.on_harness import run


async def case(net):
    net.init(funded=0).start().ready()
    bank, servers = issuer(net), [it for it in net.nodes if it != "prover-0"]
    net.kill(*servers)
    shutil.copytree(net.folder, snapshot := net.scratch / "snapshot")
    net.start().ready()
    if not CONTROL:
        net.operate("tier base", "--balance-cap=300000")
    await asyncio.sleep(2)
    net.kill(*servers)
    for folder in (it for it in snapshot.iterdir() if it.is_dir() and it.name != "prover-0"):
        shutil.rmtree(net.folder / folder.name)
        shutil.copytree(folder, net.folder / folder.name)
    net.start().operate("backup resume", "--force")
    print("status:", net.attempt("status", "--wait=20").stdout.splitlines()[0])

    def mint(amount):
        return bank.attempt("--give-up=15", "--timeout=15", "mint", amount)

    proofs, done = net.metric("prover-0", "prover_proofs"), mint(1)
    print("mint:", done.stdout.strip()[:300])
    proofs = net.metric("prover-0", "prover_proofs") - proofs
    print("status:", net.attempt("status").stdout.splitlines()[0])
    net.stop("prover-0")
    net.start().ready()
    return (
        done.returncode,
        f"after the resume a transaction exited with {done.returncode}, and took "
        f"{proofs:.0f} proofs. Once the prover had restarted, one exited with "
        f"{mint(2).returncode}",
    )


run(case)
