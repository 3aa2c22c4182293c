"""The installed wheel, on the live network that `../check` starts."""

import json
import multiprocessing
import os
import queue
import socket
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from tally_wallet import (
    Connection,
    ExpiryListener,
    Kind,
    Listener,
    MovementKind,
    Options,
    Payment,
    Standing,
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
    first, second = payer.pay(payment), payer.pay(payment)
    assert (first.transaction, first.repeat, second.repeat) == (second.transaction, False, True)
    assert (shop.claim().amount, payer.balance().balance) == (250, 750)
    proved = verify_receipt(NETWORK, payer.receipt(request.key), shop.address())
    assert (proved.amount, proved.memo) == (250, "café")
    assert proved.recipient == account_of(shop.address())
    link = shop.request(1, id="order-18")
    payer.pay_request(link)
    receipt = payer.receipt(parse_request(link).key or "")
    assert verify_receipt(NETWORK, receipt).request == "order-18"


def test_threads_share_a_wallet_and_a_watcher_sees_every_payment(tmp_path: Path) -> None:
    payer = funded(tmp_path / "payer", new_phrase())
    shop = Wallet.create(str(tmp_path / "shop"), NETWORK, new_phrase())
    once, all_in = threading.Event(), threading.Event()

    class Till(Listener):
        def waiting(self, expected_ms: int) -> None:
            pass

        def changed(self) -> None:
            if len(shop.incoming()) == 30:
                all_in.set()
            once.set()
            raise RuntimeError("a listener's own fault")

    shop.listen(Till())
    shop.set_watching(True)
    payments = [Payment(key=str(n), to=shop.address(), amount=n) for n in range(1, 31)]
    payer.pay(payments[0])
    assert once.wait(60)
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
    # Voiding a key took a transaction, and the note opened the account for that.
    assert history == [(Kind.RECEIVED, Status.CLAIMED, 1000)]
    restored.rotate(phrase)
    with pytest.raises(WalletError.LockedOut):
        Wallet.load(str(tmp_path / "wallet"), options).sync()


def test_pay_many_with_too_little_money_pays_none(tmp_path: Path) -> None:
    payer = funded(tmp_path / "payer", new_phrase())
    shop = Wallet.create(str(tmp_path / "shop"), NETWORK, new_phrase())
    payments = [Payment(key=str(n), to=shop.address(), amount=300) for n in range(4)]
    with pytest.raises(WalletError.Invalid, match="come to 1200, and the wallet has 1000"):
        payer.pay_many(payments)
    assert shop.sync().unclaimed == 0
    assert [commit.repeat for commit in payer.pay_many(payments[:2])] == [False, False]
    assert [commit.repeat for commit in payer.pay_many(payments[:3])] == [True, True, False]
    with pytest.raises(WalletError.Failed):
        payer.pay(payments[3])
    with pytest.raises(WalletError.Partial, match="3 of the payments are made, and 1"):
        payer.pay_many(payments)
    small = Payment(key="small", to=shop.address(), amount=1)
    with pytest.raises(WalletError.Invalid, match="nothing was paid now"):
        payer.pay_many([small, payments[3]])
    assert shop.sync().unclaimed == 900


def test_a_list_that_no_transaction_holds_is_paid_only_by_pay_each(tmp_path: Path) -> None:
    payer = funded(tmp_path / "payer", new_phrase())
    subprocess.run([os.environ["TALLY"], "wallet", "pay", payer.address(), "25"], check=True)
    shop = Wallet.create(str(tmp_path / "shop"), NETWORK, new_phrase())
    payments = [Payment(key=str(n), to=shop.address(), amount=1) for n in range(1026)]
    with pytest.raises(WalletError.Invalid, match="holds 1024 payments"):
        payer.pay_many(payments[:1025])
    assert [commit.repeat for commit in payer.pay_each(payments[:1025])] == [False] * 1025
    with pytest.raises(WalletError.Failed, match='"1025"'):
        payer.pay_each(payments[1023:])
    assert shop.sync().unclaimed == 1025


def test_a_listener_hears_that_a_try_has_expired(tmp_path: Path) -> None:
    heard: queue.Queue[str] = queue.Queue()

    class Screen(ExpiryListener):
        def expired(self, key: str) -> None:
            heard.put(key)

    payer = funded(tmp_path / "payer", new_phrase(), Options(give_up_seconds=0))
    payer.listen_for_expiry(Screen())
    with pytest.raises(WalletError.Failed):
        payer.pay(Payment(key="tea", to=payer.address(), amount=1))
    assert heard.get(timeout=60) == "tea"


def test_calls_that_overlap_count_a_note_once(tmp_path: Path) -> None:
    shop = funded(tmp_path / "shop", new_phrase())
    with ThreadPoolExecutor(4) as threads:
        claims = [threads.submit(shop.claim) for _ in range(4)]
    assert sum(claim.result().amount for claim in claims) == 1000


def test_a_forked_child_has_its_own_threads_and_secrets(tmp_path: Path) -> None:
    def pay_itself(wallet: Wallet, name: str) -> None:
        to = wallet.address()
        wallet.pay_many([Payment(key=f"{name} {n}", to=to, amount=1) for n in range(300)])
        wallet.claim()

    parents = funded(tmp_path / "parent", new_phrase())
    pay_itself(parents, "parent")
    funded(tmp_path / "child", new_phrase()).release()

    def child() -> None:
        (tmp_path / "phrase").write_text(new_phrase())
        with pytest.raises(WalletError.Storage, match="before a fork"):
            parents.balance()
        pay_itself(Wallet.load(str(tmp_path / "child")), "child")

    process = multiprocessing.get_context("fork").Process(target=child, daemon=True)
    process.start()
    process.join(60)
    assert process.exitcode == 0
    assert (tmp_path / "phrase").read_text() != new_phrase()


def test_a_child_that_is_forked_from_a_busy_wallet_can_load_it(tmp_path: Path) -> None:
    path = str(tmp_path / "shop")
    wallet, done = Wallet.create(path, NETWORK, new_phrase()), threading.Event()
    context = multiprocessing.get_context("fork")
    turn = context.Semaphore(0)

    def write() -> None:
        while not done.is_set():
            wallet.request(amount=1, id=os.urandom(8).hex())

    def child() -> None:
        turn.acquire()
        own = Wallet.load(path)
        own.request(amount=1, id=os.urandom(8).hex())
        own.release()
        turn.release()

    children = [context.Process(target=child, daemon=True) for _ in range(20)]
    with ThreadPoolExecutor(1) as thread:
        writer = thread.submit(write)
        for process in children:
            process.start()
        done.set()
        writer.result()
    wallet.release()
    turn.release()
    for process in children:
        process.join(60)
        assert process.exitcode == 0


def test_a_forked_child_does_not_keep_its_dead_parents_wallet(tmp_path: Path) -> None:
    Wallet.create(str(tmp_path / "shop"), NETWORK, new_phrase()).release()
    app = """
import os, signal, sys, tally_wallet
wallet = tally_wallet.Wallet.load(sys.argv[1])
if os.fork():
    os.kill(os.getpid(), signal.SIGKILL)
sys.stdin.read()
"""
    command = [sys.executable, "-c", app, str(tmp_path / "shop")]
    with subprocess.Popen(command, stdin=subprocess.PIPE) as parent:
        assert parent.wait() == -9
        assert Wallet.load(str(tmp_path / "shop")).balance().balance == 0


def test_a_listener_hears_that_a_payer_has_taken_a_note_back(tmp_path: Path) -> None:
    payer = funded(tmp_path / "payer", new_phrase())
    shop = Wallet.create(str(tmp_path / "shop"), NETWORK, new_phrase())
    payer.pay(Payment(key="loan", to=shop.address(), amount=900, reclaim_after_seconds=1))
    assert shop.sync().unclaimed == 900
    changed = threading.Event()

    class Bell(Listener):
        def waiting(self, expected_ms: int) -> None:
            pass

        def changed(self) -> None:
            changed.set()

    shop.listen(Bell())
    payer.reclaim("loan")
    assert shop.sync().unclaimed == 0 and changed.wait(60)


def test_a_listener_hears_of_a_request_that_is_paid_and_it_can_be_refunded(tmp_path: Path) -> None:
    payer = funded(tmp_path / "payer", new_phrase())
    shop = Wallet.create(str(tmp_path / "shop"), NETWORK, new_phrase())
    arrived = threading.Event()

    class Bell(Listener):
        def waiting(self, expected_ms: int) -> None:
            pass

        def changed(self) -> None:
            arrived.set()

    shop.listen(Bell())
    shop.set_listening(True)
    uri = shop.request(250, "table 4", "order-17")
    commit, key = payer.pay_request(uri), parse_request(uri).key
    assert arrived.wait(60) and shop.balance().unclaimed == 250
    assert key is not None and shop.look_up_receipt(payer.receipt(key)) == Standing.UNCLAIMED
    too_late = payer.cancel(key)
    assert too_late is not None and too_late.transaction == commit.transaction

    shop.claim()
    [paid] = shop.incoming()
    assert (paid.memo, paid.request) == ("table 4", "order-17")
    with pytest.raises(WalletError.Lost):
        shop.incoming(paid.cursor + 1)
    assert [shop.refund(paid.note).repeat for _ in range(2)] == [False, True]
    assert payer.sync().unclaimed == 250


def test_history_and_statement_come_in_pages(tmp_path: Path) -> None:
    payer = funded(tmp_path / "payer", new_phrase())
    to = Wallet.create(str(tmp_path / "shop"), NETWORK, new_phrase()).address()
    payer.pay_many([Payment(key=str(n), to=to, amount=n) for n in range(1, 5)])
    payer.pay(Payment(key="loan", to=to, amount=5, reclaim_after_seconds=1))
    assert payer.reclaim("loan").amount == 5
    first = payer.history_page(limit=4)
    rest = payer.history_page(first.next, 4)
    assert [entry.amount for entry in first.entries + rest.entries] == [5, 4, 3, 2, 1, 1000]
    assert rest.next is None
    start = payer.statement(limit=2)
    statement = start + payer.statement(start[-1].cursor)
    assert [row.balance for row in statement] == [1000, 999, 997, 994, 990, 985, 990]
    assert statement[-1].kind == MovementKind.RECLAIMED


def test_an_app_sees_its_connection_and_takes_a_new_client_file(tmp_path: Path) -> None:
    nobody = socket.socket()
    nobody.bind(("127.0.0.1", 0))
    moved = json.loads(NETWORK)
    moved["gateways"] = [f"127.0.0.1:{nobody.getsockname()[1]}"] * len(moved["gateways"])
    options = Options(timeout_seconds=2)
    # A new wallet reads its account unasked, so only one that has done so is idle.
    new = Wallet.create(str(tmp_path / "shop"), NETWORK, new_phrase())
    new.sync()
    new.set_network(json.dumps(moved))
    new.release()
    shop = Wallet.load(str(tmp_path / "shop"), options)
    assert shop.connection() == Connection.IDLE
    shop.set_listening(True)
    shop.set_expecting_money(True)
    with pytest.raises(WalletError.Unreachable):
        shop.sync()
    assert shop.connection() == Connection.UNREACHABLE

    shop.set_network(NETWORK)
    shop.woke()
    payer = funded(tmp_path / "payer", new_phrase())
    payer.pay(Payment(key="k", to=shop.address(), amount=7))
    deadline = time.monotonic() + 60
    while (shop.balance().unclaimed, shop.connection()) != (7, Connection.CONNECTED):
        assert time.monotonic() < deadline
        time.sleep(0.05)
    shop.release()
    assert Wallet.load(str(tmp_path / "shop"), options).sync().unclaimed == 7


def test_a_request_is_paid_under_the_key_that_is_given(tmp_path: Path) -> None:
    payer = funded(tmp_path / "payer", new_phrase())
    shop = Wallet.create(str(tmp_path / "shop"), NETWORK, new_phrase())
    first, second, third = (shop.request(250, id=it) for it in "abc")
    assert not payer.pay_request(first, key="order-17").repeat
    assert payer.pay_request(first, key="order-17").repeat
    for link, key in (second, "order-17"), (first, "order-18"), (first, None):
        with pytest.raises(WalletError.Invalid):
            payer.pay_request(link, key=key)
    assert verify_receipt(NETWORK, payer.receipt("order-17")).request == "a"
    # As 71001ba paid it, whatever key was given.
    payer.pay_request(third)
    assert payer.pay_request(third, key="order-19").repeat
    assert payer.balance().balance == 500


def test_a_new_try_of_a_request_is_under_the_key_that_is_given(tmp_path: Path) -> None:
    phrase = new_phrase()
    payer = funded(tmp_path / "payer", phrase)
    unaware = Wallet.restore(str(tmp_path / "unaware"), NETWORK, phrase)
    shop = Wallet.create(str(tmp_path / "shop"), NETWORK, new_phrase())
    first, second = shop.request(1500, id="a"), shop.request(100, id="b")
    with pytest.raises(WalletError.Failed):
        payer.pay_request(first)
    subprocess.run([os.environ["TALLY"], "wallet", "pay", payer.address(), "1000"], check=True)
    payer.claim()
    for device in unaware, payer:
        with pytest.raises(WalletError.Uncertain):
            device.pay_request(first, key="order-17")
    assert not payer.pay_request(first, key="order-17", again=True).repeat
    assert payer.pay_request(first, key="order-17").repeat
    for link, key in (second, "order-17"), (first, "order-18"), (first, None):
        with pytest.raises(WalletError.Invalid):
            payer.pay_request(link, key=key, again=True)
    assert verify_receipt(NETWORK, payer.receipt("order-17")).request == "a"
    assert payer.balance().balance == 500


def test_a_record_is_compared_with_anything(tmp_path: Path) -> None:
    wallet = funded(tmp_path / "wallet", new_phrase())
    wallet.pay(Payment(key="tea", to=wallet.address(), amount=1))
    assert wallet.cancel("tea") not in [None, "tea", wallet.balance()]
    assert wallet.cancel("tea") == wallet.cancel("tea")


def test_a_wallet_that_is_loaded_for_a_cancel_does_not_send_the_payment_first(
    tmp_path: Path,
) -> None:
    path = tmp_path / "wallet"
    wallet, nobody = funded(path, new_phrase()), socket.socket()
    wallet.claim()
    nobody.bind(("127.0.0.1", 0))
    moved = json.loads(NETWORK)
    moved["gateways"] = [f"127.0.0.1:{nobody.getsockname()[1]}"] * len(moved["gateways"])
    wallet.set_network(json.dumps(moved))
    wallet.release()
    wallet = Wallet.load(str(path), Options(timeout_seconds=1, give_up_seconds=3000))
    to = wallet.address()
    with pytest.raises(WalletError.Unknown):
        wallet.pay(Payment(key="rent", to=to, amount=5))
    wallet.release()
    command, network = [os.environ["TALLY"], "wallet"], os.environ["TALLY_NETWORK"]
    subprocess.run([*command, "-w", str(path), "network", f"{network}/client.json"], check=True)
    wallet = Wallet.load(str(path), Options(waits_for_first_call=True))
    # A payment that was sent would have had the time to commit.
    for number in range(3):
        subprocess.run([*command, "pay", to, "1", "--key", f"{to[-9:]} {number}"], check=True)
    assert wallet.cancel("rent") is None


def test_a_receipt_is_held_against_the_ledger_unless_it_is_checked_offline(tmp_path: Path) -> None:
    payer = funded(tmp_path / "payer", new_phrase())
    shop = Wallet.create(str(tmp_path / "shop"), NETWORK, new_phrase())
    payer.pay(Payment(key="slip", to=shop.address(), amount=700, reclaim_after_seconds=0))
    receipt = payer.receipt("slip")
    assert verify_receipt(NETWORK, receipt).amount == 700
    payer.reclaim("slip")
    with pytest.raises(WalletError, match="taken that payment back"):
        verify_receipt(NETWORK, receipt)
    assert verify_receipt(NETWORK, receipt, offline=True).amount == 700
