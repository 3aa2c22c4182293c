"""Holds, mandates and view keys, on the live network that `../check` starts."""

from pathlib import Path

from helpers import killing_the_leader, refused
from tally_wallet import Charge, HoldStatus, Payment, Wallet, new_phrase
from test_wallet import NETWORK, funded


def test_a_hold_is_captured_in_part_and_a_mandate_charged_until_its_cancel(tmp_path: Path) -> None:
    guest = funded(tmp_path / "guest", new_phrase())
    hotel = Wallet.create(str(tmp_path / "hotel"), NETWORK, new_phrase())
    held = guest.hold("stay", hotel.address(), 50, expires_in_seconds=3600)
    with refused("over_limit"):
        hotel.capture("bill", held.hold, 51)
    with killing_the_leader():
        first, second = (hotel.capture("bill", held.hold, 37) for _ in range(2))
    assert (first.amount, first.commit.repeat, second.commit.repeat) == (37, False, True)
    assert [(it.amount, it.hold) for it in hotel.incoming()] == [(37, held.hold)]

    spa = guest.mandate("spa", hotel.address(), 30, periods=2).hold
    with killing_the_leader():
        outcomes = hotel.collect("may", [Charge(hold=spa), Charge(hold=held.hold)])
    assert [it.code for it in outcomes] == [None, "hold_captured"]
    with killing_the_leader():
        statuses = [it.status for it in guest.release_hold(spa)]
    assert statuses == [HoldStatus.CAPTURED, HoldStatus.CANCELLED]
    assert [it.status for it in hotel.holds(spa)] == statuses
    guest.claim()

    accountant = Wallet.restore_view(str(tmp_path / "accountant"), NETWORK, guest.view_key())
    assert accountant.balance().balance == 1000 - 37 - 30
    with refused("read_only"):
        accountant.pay(Payment(key="k", to=hotel.address(), amount=1))
