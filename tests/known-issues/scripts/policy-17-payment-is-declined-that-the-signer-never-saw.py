"""When a signer declines one payment, a larger one that waits behind it is `declined` without
being shown.

With --control the signer declines nothing. The signer needs the package `cryptography`."""

import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from labs.policy_lib import main, must, role

SIGNER = f"""#!{sys.executable}
import base64, sys, time
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
key = Ed25519PrivateKey.from_private_bytes({os.urandom(32)!r})
if sys.argv[1] == "key":
    sys.exit(print("ed25519:" + key.public_key().public_bytes_raw().hex()))
shown = sys.stdin.read()
with open(sys.argv[0] + "-shown", "a") as log:
    log.write(shown)
if "doubtful" in shown:
    time.sleep(4)
if "decline" in shown:
    sys.exit(1)
print(base64.b64encode(key.sign(bytes.fromhex(sys.argv[2]))).decode())
"""


def case(net, control):
    signer, to, owner = net.file(SIGNER), net.bank.address(), net.wallet("owner", 10_000)
    signer.chmod(0o700)
    must(
        owner.set_policy(
            [
                role("me", "govern", "self"),
                role("hsm", "pay", subprocess.check_output([signer, "key"], text=True).strip()),
            ]
        )
    )
    device = net.restore("server", owner.ok("export-view")["view_key"], "--view")
    device.words += ["--signer", signer]
    server = device.serve()
    with ThreadPoolExecutor(2) as pool:
        pool.submit(
            server,
            "/v1/payments",
            {"to": to, "amount": 10, "key": "doubtful", "memo": "" if control else "decline"},
        )
        time.sleep(1)
        rent = pool.submit(server, "/v1/payments", {"to": to, "amount": 20, "key": "the rent"})
        time.sleep(0.5)
        server("/v1/limits")
    rent, was_shown = rent.result(), "the rent" in Path(f"{signer}-shown").read_text()
    return (
        rent.get("code") == "declined" and not was_shown,
        f"the second payment gave {rent.get('code', rent['status'])}, and the signer "
        f"{'saw' if was_shown else 'never saw'} it",
    )


main(case)
