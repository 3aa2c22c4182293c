"""The notary is in a bucket of a local minio. All replicas restart with dates that are 20
minutes ahead. `--control` has right dates. `--years` has them 3 years ahead, with the notary in
a folder."""

import shutil
import sys
import time

from labs.caveat_net import DIRECT, HOST, main, within
from labs.common import CONTROL, need

YEARS = "--years" in sys.argv


def bucket(net):
    port, program = net.ports(2), need(shutil.which("minio"), "minio is not on PATH")
    (net.root / "minio/tally").mkdir(parents=True)
    net.spawn(
        "env",
        "MINIO_ROOT_USER=tally-test",
        "MINIO_ROOT_PASSWORD=tally-test",
        "MINIO_UPDATE=off",
        "MINIO_BROWSER=off",
        f"HOME={net.root}",
        program,
        "server",
        "--quiet",
        "--address",
        f"{HOST}:{port}",
        net.root / "minio",
        log="minio",
    )

    def is_up():
        try:
            return (
                DIRECT.open(f"http://{HOST}:{port}/minio/health/cluster", timeout=2).status == 200
            )
        except OSError:
            return False

    need(within(60, is_up), "minio did not start")
    return [
        "s3://tally/net",
        "--endpoint",
        f"http://{HOST}:{port}",
        "--keys",
        net.file('access_key_id = "tally-test"\nsecret_access_key = "tally-test"\n'),
    ]


def case(net):
    net.up(store=YEARS or bucket(net))
    time.sleep(3)
    net.kill(*net.all("replica"))
    net.new_boot(date_off_by=0 if CONTROL else 3 * 365 * 86400 if YEARS else 1200).start().serves(
        40
    )
    paid = net.bank.attempt("--timeout", 10, "mint", 1)
    return (
        paid.rc,
        f"a mint exited with {paid.rc}; the alarm: {net.alarms().get('replica-0', 'none')[:330]}",
    )


main(case)
