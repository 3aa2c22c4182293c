"""Three replicas become five, and all vote. The keys of two of them then sign a block that never
was, with a payment of a million. `--control` runs `credential publish` once they vote."""

import asyncio
import json

from harness.program import tally
from harness.wallets import Device, issuer
from labs.common import CONTROL
from labs.on_harness import SCRATCH, run
from labs.ruled import address_of
from protocol.encoding import decode
from protocol.headers import Receipt, SignedHeader
from protocol.transactions import Intent, Note, intent_id


async def case(net):
    net.init(funded=0, gateways=1, dispatchers=1).start().ready()
    bank, shop = issuer(net), Device(net, "shop").new().address
    print(net.operate("replicas add", "127.0.0.1,127.0.0.1", net.ports(4)))
    net.start().ready()
    await asyncio.sleep(20)
    net.kill("replica-0", "replica-1")
    bank("pay", shop, 1, "--key=one")  # This shows that the newcomers vote.
    net.start().ready()
    CONTROL and net.operate("credential publish")
    print((status := net.attempt("status")).stdout)

    real = json.loads(bank.attempt("receipt", "one").stdout)
    intent, receipt, note = (bytes.fromhex(real[it]) for it in ("statement", "receipt", "note"))
    note, header = (
        decode(Note.read, note)._replace(amount=10**6),
        decode(Receipt.read, receipt).block.header,
    )
    intent = Intent.decode(intent)._replace(outputs=[note.sealed_to(address_of(shop))]).encode()
    header = header._replace(
        height=header.height + 1000,
        transaction_count=1,
        transaction_root=intent_id(header.network, intent),
    )

    def key(it):
        return net.key(f"replica-{it}/secrets/signing.key")

    receipt = Receipt(
        SignedHeader(header, [(it, key(it).sign(header.hash())) for it in (0, 1)]), 0, []
    )
    (forged := SCRATCH / "forged.json").write_text(
        json.dumps(
            {
                **real,
                "statement": intent.hex(),
                "receipt": receipt.encode().hex(),
                "note": note.encode().hex(),
            }
        )
    )
    said = tally(
        "receipt",
        "verify",
        "--offline",
        forged,
        f"--network={net.client}",
        f"--to={shop}",
        check=False,
    )
    return (
        said.returncode == 0,
        f"status exited with {status.returncode}; of a receipt with two keys of five, verify "
        f"says: {(said.stdout + said.stderr).splitlines()[0]}",
    )


run(case)
