"""A merchant's and an issuer's back office, on the live network that `../check` starts."""

import os
from pathlib import Path

import pytest
from tally_wallet import RequestStatus, Wallet, WalletError, account_of, new_phrase
from test_wallet import NETWORK, funded


def test_an_issuer_mints_redeems_and_reconciles_the_supply() -> None:
    issuer = Wallet.load(os.environ["TALLY_WALLET"])
    try:
        minted = issuer.mint("top-up", 70)
        assert minted.note is None and issuer.mint("top-up", 70).repeat
        issuer.redeem("cash-out", 20)
        before, then = issuer.supply(minted.time_ms - 1), issuer.supply(minted.time_ms)
        assert (then.supply - before.supply, then.height) == (70, minted.height)
        assert issuer.supply().supply == then.supply - 20
    finally:
        issuer.release()


def test_a_payment_has_one_id_a_payer_and_a_request_that_can_be_withdrawn(tmp_path: Path) -> None:
    payer = funded(tmp_path / "payer", new_phrase())
    shop = Wallet.create(str(tmp_path / "shop"), NETWORK, new_phrase())
    tea, sofa = shop.request(5, id="tea"), shop.request(90, id="sofa")
    shop.withdraw_request("sofa")
    notes = [payer.pay_request(link).note for link in (tea, sofa)]
    assert (shop.sync().spendable, shop.balance().balance) == (95, 0)
    assert [(it.note, it.late) for it in shop.arrivals()] == [(notes[0], False), (notes[1], True)]
    with pytest.raises(WalletError.Invalid, match="too late"):
        shop.withdraw_request("tea")
    shop.claim()
    assert {it.payer for it in shop.incoming(payers=True)} == {account_of(payer.address())}
    found = [shop.request_status(it) for it in ("tea", "sofa", "bun")]
    assert [it and it.status for it in found] == [RequestStatus.PAID, RequestStatus.WITHDRAWN, None]


def test_a_closed_period_leaves_the_file(tmp_path: Path) -> None:
    shop = funded(tmp_path / "shop", new_phrase())
    shop.claim()
    (first,), (movement,) = shop.incoming(), shop.statement()
    funded(tmp_path / "payer", new_phrase()).pay_request(shop.request(5, id="tea"))
    shop.claim()
    closing = shop.close_period(movement.time_ms)
    assert (closing.payments, closing.cursor) == (1, first.cursor)
    assert [it.amount for it in shop.incoming(closing.cursor)] == [5]
    assert [it.balance for it in shop.statement()] == [1005]
    with pytest.raises(WalletError.Invalid, match="closed period"):
        shop.incoming()
