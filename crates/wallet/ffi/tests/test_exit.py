"""An app that ends while the library's threads call it."""

import os
import subprocess
import sys
from pathlib import Path

from tally_wallet import Wallet, new_phrase

APP = """
import sys, threading, time
from tally_wallet import Listener, Wallet

entered = threading.Event()

class Screen(Listener):
    def waiting(self, expected_ms):
        pass

    def changed(self):
        entered.set()
        for _ in range(50):
            time.sleep(0.001)
        print("drawn", flush=True)

wallet = Wallet.load(sys.argv[1])
wallet.listen(Screen())
wallet.set_listening(True)
entered.wait()
"""


def test_an_app_exits_cleanly_while_its_listener_runs(tmp_path: Path) -> None:
    network = (Path(os.environ["TALLY_NETWORK"]) / "client.json").read_text()
    wallet = Wallet.create(str(tmp_path / "app"), network, new_phrase())
    subprocess.run([os.environ["TALLY"], "wallet", "pay", wallet.address(), "1"], check=True)
    wallet.release()
    app = [sys.executable, "-c", APP, str(tmp_path / "app")]
    assert "drawn" in subprocess.check_output(app, text=True, timeout=120)
