"""`cancel`, against a phone that has no signal and a wallet that is served."""

import json
import signal
import threading
import time

from harness.losses import restored, resume
from harness.network import Network
from harness.relay import copy, relay
from harness.verdict import expect, known
from harness.wallets import Device, Till, client_file, issuer


class Household:
    """A tablet and a phone with 1,000 in their account, and their landlord."""

    def __init__(self, net: Network) -> None:
        net.init(gateways=1).start().ready()
        self.bank, self.tablet = issuer(net), Device(net, "tablet").new()
        self.landlord = Device(net, "landlord").new()
        self.bank("pay", self.tablet.address, 1000)
        self.tablet("claim")
        self.phone_has_signal = threading.Event()
        self.phone_has_signal.set()
        radio = relay(net, "gateway-0", lambda near, far: copy(near, far, self._hold))
        self.phone = self.tablet.twin("phone", client_file(net, [radio]))

    def _hold(self, piece: bytes, _: bool) -> bytes:
        self.phone_has_signal.wait()
        return piece


@known("purse-1")
async def test_a_cancel_stops_a_new_try_that_waits_for_the_network(net: Network) -> None:
    home = Household(net)
    rent = home.landlord("request", 5000)["uri"]
    key = json.loads(home.tablet.attempt("pay", rent).stdout)["key"]
    home.bank("pay", home.phone.address, 9000)
    home.phone("claim")
    home.phone_has_signal.clear()
    again = home.phone.spawn("pay", rent, "--again")
    time.sleep(10)
    cancel = home.tablet.attempt("cancel", key)
    time.sleep(3)
    home.phone_has_signal.set()
    again.wait()
    expect(cancel.returncode or not home.landlord.worth(), "cancel won, and the rent was paid")


@known("purse-2")
async def test_a_lost_cancel_of_a_key_that_failed_earlier_is_made_again(net: Network) -> None:
    home = Household(net)
    rent = "pay", home.landlord.address, "--key=rent"
    assert home.tablet.attempt(*rent, 5000).returncode == 4
    home.phone("balance")
    with restored(net):
        home.phone_has_signal.clear()
        home.phone.attempt(*rent, 500, "--again", "--timeout=1", "--give-up=3600")
        time.sleep(3)
        home.tablet("cancel", "rent")
        net.kill("gateway-0")
        home.phone_has_signal.set()
    resume(net, net.folder)
    home.tablet("balance")
    home.phone.attempt(*rent, 500)
    expect(not home.landlord.worth(), "the rent was paid, though its canceller was online first")


@known("merchant-13")
async def test_a_cancel_whose_server_stops_has_an_unknown_outcome(net: Network) -> None:
    home = Household(net)
    till, landlord = home.tablet, home.landlord.address
    log = net.scratch / f"{till.name}.log"
    net.signal(signal.SIGSTOP, "gateway-0")
    for key in range(10):
        till.attempt("--timeout=1", "pay", landlord, 5, f"--key={key}")
        log.unlink(missing_ok=True)
        server = Till(till).server
        cancel = till.spawn("cancel", key)
        time.sleep(1)
        server.terminate()
        code = cancel.wait()
        server.wait()
        expect(code != 1, f"it exits with 1 and not 3: {log.read_text().splitlines()[-1]}")


@known("purse-5")
async def test_a_cancel_that_exits_with_3_goes_on_when_its_device_is_online(net: Network) -> None:
    home = Household(net)
    rent = "pay", home.landlord.address, 5000, "--key=rent"
    assert home.phone.attempt(*rent).returncode == 4
    home.bank("pay", home.phone.address, 9000)
    net.kill("gateway-0")
    home.phone.attempt(*rent, "--again", "--timeout=1", "--give-up=3600")
    time.sleep(3)
    cancel = home.tablet.attempt("cancel", "rent", "--timeout=1")
    net.start().ready()
    for _ in range(3):
        home.tablet("balance")
        time.sleep(1)
    home.phone.attempt(*rent)
    expect(cancel.returncode != 3 or not home.landlord.worth(), "the cancelled rent was paid")
