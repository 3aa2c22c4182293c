"""The link of one replica of five, the leader, begins to drop packets over 1,300 bytes. It keeps
the lead, and nobody is paid. It needs root, gcc and nft. `--inbound` drops those that it
receives, and not those that it sends. `--control` gives a follower the same fault."""

import itertools
import json
import shutil
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.program import TALLY
from labs.common import conclude
from labs.jolt_cluster import Cluster, enter_namespaces
from one_machine.tools import shell

enter_namespaces()
FAULT_SECONDS, PAYERS = 40, 12


def case(folder):
    c = Cluster(
        folder,
        dict(replica=5, gateway=3, dispatcher=2, prover=2),
        ["--timer-proofs", "--slots=16"],
        one_way=(1, 1, 1),
    )
    try:
        c.links.set_packet_size(1500)
        c.start(*c.names)
        c.must("status", "--wait=90")

        def wallet(name, *words):
            line = c.links.on(
                "client",
                "env",
                f"TALLY_NETWORK={c.home}/client.json",
                TALLY,
                "wallet",
                "--json",
                f"--wallet={folder}/{name}.wallet",
                *words,
            )
            done = subprocess.run(line, capture_output=True, text=True)
            assert name != "bank" or not done.returncode, done
            return None if done.returncode else json.loads(done.stdout.splitlines()[-1])

        def keep_paying(payer):
            while not over:
                wallet(payer, "pay", shop, 1, f"--key={time.monotonic()}") and receipts.append(
                    time.monotonic()
                )

        def fund(payer):
            assert wallet("bank", "pay", wallet(payer, "new")["address"], 10000, f"--key={payer}")

        shop, receipts, over = (
            wallet("bank", "new", f"--issuer-key={c.home}/operator/secrets/issuer.key")["address"],
            [],
            False,
        )
        assert wallet("bank", "mint", 10**9)
        list(map(fund, range(PAYERS)))
        time.sleep(2)
        payers = ThreadPoolExecutor(PAYERS)
        payers.map(keep_paying, range(PAYERS))
        for _ in range(10):
            time.sleep(4)
            if (leader := c.leader()) and len(receipts) > 3 * PAYERS:
                break
        assert leader and len(receipts) > PAYERS, "payments do not work before the fault"
        hit = next(it for it in c.of("replica") if (it != leader) == ("--control" in sys.argv))
        places, match = (
            ([hit], "")
            if "--inbound" in sys.argv
            else ([it for it in c.names if it != hit], f"ip saddr {c.links.address(hit)}")
        )
        for place in places:
            rule = f"type filter hook input priority 0; {match} meta length > 1300 drop;"
            rules = "table ip t { chain c { " + rule + " }; }\n"
            subprocess.run(c.links.on(place, "nft", "-f", "-"), input=rules, text=True, check=True)
        began = time.monotonic()
        time.sleep(FAULT_SECONDS)
        times = [began, *(it for it in receipts if it > began), time.monotonic()]
        status, leads, over = c.tally("status"), c.leader(), True
        print(status.stdout + status.stderr)
        for place in places:
            shell(*c.links.on(place, "nft", "delete table ip t"))
        payers.shutdown()
        stall = max(b - a for a, b in itertools.pairwise(times))
        return (
            stall > 15,
            f"{leader} led, {hit} was hit, and then {leads} led. In {FAULT_SECONDS} s there "
            f"were {len(times) - 2} receipts, and none for {stall:.1f} s",
        )
    finally:
        c.kill(*list(c.running))


scratch = Path(tempfile.mkdtemp(prefix="tally-"))
conclude(lambda: case(scratch), lambda: shutil.rmtree(scratch))
