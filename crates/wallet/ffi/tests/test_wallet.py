"""The installed wheel, on the live network that `../check` starts."""

import os
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from tally_wallet import (
    Kind,
    Listener,
    Options,
    Payment,
    Status,
    Wallet,
    WalletError,
    account_of,
    new_phrase,
    parse_request,
    verify_receipt,
)

NETWORK = (Path(os.environ["TALLY_NETWORK"]) / "client.json").read_text()


def funded(path: Path, phrase: str, options: Options | None = None) -> Wallet:
    wallet = Wallet.create(str(path), NETWORK, phrase, options)
    pay = [os.environ["TALLY"], "wallet", "pay", wallet.address(), "1000"]
    subprocess.run(pay, check=True)
    return wallet


def test_a_request_is_paid_once_and_its_receipt_verifies(tmp_path: Path) -> None:
    payer = funded(tmp_path / "payer", new_phrase())
    shop = Wallet.create(str(tmp_path / "shop"), NETWORK, new_phrase())
    request = parse_request(shop.request(250, "café", "order-17"))
    assert request.key is not None and request.amount is not None
    payment = Payment(key=request.key, to=request.to, amount=request.amount, memo=request.memo)
    assert payer.pay(payment) == payer.pay(payment)
    assert (shop.claim().amount, payer.balance().balance) == (250, 750)
    proved = verify_receipt(NETWORK, payer.receipt(request.key))
    assert (proved.amount, proved.memo) == (250, "café")
    assert proved.recipient == account_of(shop.address())


def test_threads_share_a_wallet_and_a_watcher_sees_every_payment(tmp_path: Path) -> None:
    payer = funded(tmp_path / "payer", new_phrase())
    shop = Wallet.create(str(tmp_path / "shop"), NETWORK, new_phrase())
    all_in = threading.Event()

    class Till(Listener):
        def waiting(self, expected_ms: int) -> None:
            pass

        def changed(self) -> None:
            if len(shop.incoming()) == 30:
                all_in.set()

    shop.listen(Till())
    shop.set_watching(True)
    payments = [Payment(key=str(n), to=shop.address(), amount=n) for n in range(1, 31)]
    with ThreadPoolExecutor(10) as threads:
        singles = threads.map(payer.pay, payments[:10])
        assert len(payer.pay_many(payments[10:])) + len(list(singles)) == 30
    assert all_in.wait(60)
    assert sorted(paid.amount for paid in shop.incoming()) == list(range(1, 31))


def test_errors_say_what_kind_they_are_and_the_phrase_restores(tmp_path: Path) -> None:
    phrase, options = new_phrase(), Options(passphrase="open sesame")
    wallet = funded(tmp_path / "wallet", phrase, options)
    to = wallet.address()
    with pytest.raises(WalletError.Invalid, match="mistyped"):
        wallet.pay(Payment(key="a", to=to + "q", amount=1))
    with pytest.raises(WalletError.Failed, match="overdraft"):
        wallet.pay(Payment(key="b", to=to, amount=1001))
    with pytest.raises(WalletError.Failed, match="overdraft"):
        wallet.retry(Payment(key="b", to=to, amount=1002))
    wallet.release()
    with pytest.raises(WalletError.Passphrase):
        Wallet.load(str(tmp_path / "wallet"))

    restored = Wallet.restore(str(tmp_path / "restored"), NETWORK, phrase)
    history = [(entry.kind, entry.status, entry.amount) for entry in restored.history()]
    assert history == [(Kind.RECEIVED, Status.UNCLAIMED, 1000)]
    restored.rotate(phrase)
    with pytest.raises(WalletError.LockedOut):
        Wallet.load(str(tmp_path / "wallet"), options).sync()
