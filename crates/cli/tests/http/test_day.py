"""A merchant's day, through a client that is generated from the OpenAPI file.

The command line only makes the wallets and starts their servers. Every answer is also held against
the file's schemas.
"""

import json
import os
import queue
import ssl
import subprocess
import threading
import time
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

import httpx
import jsonschema
import pytest
import trustme
import yaml
from standardwebhooks import Webhook
from wallet_api import AuthenticatedClient, models
from wallet_api.api.default import (
    cancel,
    get_balance,
    get_events,
    get_health,
    get_history,
    get_incoming,
    get_payment,
    get_receipt,
    get_request,
    get_statement,
    list_requests,
    make_request,
    pay,
    pay_each,
    reclaim,
    refund,
)

API = yaml.safe_load(Path(os.environ["OPENAPI"]).read_text())
ISSUER = Path(os.environ["TALLY_WALLET"])


def validator(schema):
    return jsonschema.Draft202012Validator({**schema, "components": API["components"]})


def check_answer(answer):
    answer.read()
    call = API["paths"][answer.request.url.path][answer.request.method.lower()]
    described = call["responses"].get(str(answer.status_code))
    described = described or API["components"]["responses"]["Refusal"]
    validator(described["content"]["application/json"]["schema"]).validate(answer.json())


def command(wallet, *arguments):
    return [os.environ["TALLY"], "wallet", "--wallet", wallet, "--json", *arguments]


class Server:
    def __init__(self, said):
        self.said, self.url = said, said["url"]
        self.token = Path(said["token_file"]).read_text()
        self.client = self.client_with(self.token)
        self.reader = self.client_with(Path(said["read_token_file"]).read_text())

    def client_with(self, token):
        hooks = {"event_hooks": {"response": [check_answer]}, "trust_env": False}
        return AuthenticatedClient(self.url, token=token, httpx_args=hooks)

    def __call__(self, call, **arguments):
        return call.sync(client=self.client, **arguments)

    def raw(self, method, path, **arguments):
        headers = {"Authorization": f"Bearer {self.token}"}
        return httpx.request(method, self.url + path, headers=headers, trust_env=False, **arguments)

    def take(self, count, cursor=0):
        taken = []
        while len(taken) < count:
            page = self(get_incoming, cursor=cursor, wait_ms=60_000)
            assert page.payments
            taken, cursor = taken + page.payments, page.cursor
        return taken


@contextmanager
def serving(wallet, *options):
    if not wallet.exists():
        subprocess.run(command(wallet, "new"), check=True, capture_output=True)
    serve = command(wallet, "serve", "--listen", "127.0.0.1:0", *options)
    with subprocess.Popen(serve, stdout=subprocess.PIPE) as process:
        try:
            yield Server(json.loads(process.stdout.readline()))
        finally:
            process.kill()


@pytest.fixture(scope="module")
def customer():
    with serving(ISSUER) as server:
        yield server


def test_payments_are_taken_refunded_and_reconciled(customer, tmp_path):
    with serving(tmp_path / "shop") as shop:
        assert shop(get_health).status == "ok"
        prices = {f"order-{n}": 100 + n for n in range(40)}
        terms = (models.RequestTerms(id=id, amount=amount) for id, amount in prices.items())
        links = [shop(make_request, body=it).uri for it in terms]
        shop(make_request, body=models.RequestTerms(id="late", amount=5, expires_in=0))
        address = shop(get_balance).address
        cheap = models.Payment(to=f"tally:{address}?id=order-39", amount=1, return_address=True)
        paid = customer(pay_each, body=[models.Payment(to=it) for it in links[:-1]] + [cheap])
        assert [it.status for it in paid] == ["committed"] * 40

        taken = {it.request: it for it in shop.take(40)}
        assert [id for id, it in taken.items() if it.underpaid] == ["order-39"]
        states = [shop(get_request, id=id) for id in ["order-0", "order-39", "late"]]
        assert [it.status for it in states] == ["paid", "open", "expired"]
        assert states[0].settled_by == taken["order-0"].note == paid[0].note
        assert shop(get_payment, note=paid[0].note).status == "claimed"
        assert customer(get_receipt, key=paid[0].key).version == 1

        refunds = [
            models.Refund(note=taken["order-39"].note),
            models.Refund(note=taken["order-1"].note, amount=60),
            models.Refund(note=taken["order-1"].note, part=2),
        ]
        given = [shop(refund, body=it) for it in refunds + refunds]
        assert [(it.amount, it.repeat) for it in given] == [
            (amount, repeat) for repeat in [False, True] for amount in [1, 60, 41]
        ]
        too_much = models.Refund(note=taken["order-1"].note, amount=1, part=3)
        assert shop(refund, body=too_much).code == "not_refundable"
        assert shop(cancel, body=models.Cancellation(key=given[0].key)).code == "too_late"

        with serving(tmp_path / "supplier") as supplier:
            to = supplier(get_balance).address
        shop(pay, body=models.Payment(to=to, amount=500, key="deposit", reclaim_after_seconds=1))
        assert shop(get_payment, key="deposit").revocable
        assert shop(reclaim, body=models.Reclaim(key="deposit")).amount == 500
        assert shop(get_payment, key="deposit").status == "reclaimed"

        rows, after = [], {}
        while (page := get_statement.sync(client=shop.reader, limit=7, **after)).movements:
            rows, after = rows + page.movements, {"cursor": page.cursor}
        balance, by_order = 0, dict.fromkeys(prices, 0)
        for row in rows:
            balance += -row.amount if row.kind == "sent" else row.amount
            assert row.balance == balance
            if row.kind == "received":
                by_order[row.request] += row.amount
        assert by_order == prices | {"order-39": 1}
        assert balance == shop(get_balance).balance == sum(by_order.values()) - 102
        assert shop(get_statement, to_ms=rows[0].time_ms - 1).movements == []

        entries, before = [], {}
        while True:
            page = shop(get_history, limit=9, **before)
            entries, before = entries + page.entries, {"cursor": page.next_}
            if page.next_ is None:
                break
        assert len({it.note for it in entries}) == len(entries) == 44
        assert entries[0].key == "deposit"

        events, after = [], {}
        while "request.expired" not in (kinds := [it.type_ for it in events]) or len(events) < 46:
            page = shop(get_events, limit=11, wait_ms=60_000, **after)
            assert page.events
            events, after = events + page.events, {"cursor": page.cursor}
        counts = [kinds.count(f"payment.{it}") for it in ["received", "refunded", "sent"]]
        assert counts == [40, 3, 1]
        listed = shop(list_requests, status=models.RequestStatus.PAID).requests
        assert {it.id: it.refunded for it in listed if it.refunded} == {"order-1": 101}

        metrics = shop.raw("GET", "/metrics").text
        assert f"tally_wallet_balance {balance}" in metrics
        assert 'tally_wallet_orders_total{code="committed"} 4' in metrics


def test_the_schemas_and_the_server_refuse_the_same(customer):
    to = customer(get_balance).address
    good = {"to": to, "amount": 1, "key": "k"}
    cases = [
        ("/v1/payments", good | {"key": "k" * 64, "memo": "m" * 140}, True),
        ("/v1/payments", good | {"key": "k" * 65}, False),
        ("/v1/payments", good | {"key": ""}, False),
        ("/v1/payments", good | {"key": "a\tb"}, False),
        ("/v1/payments", good | {"memo": "m" * 141}, False),
        ("/v1/payments", good | {"memo": "a\x1fb"}, False),
        ("/v1/payments", good | {"amount": 0}, False),
        ("/v1/payments", good | {"amount": 2**64}, False),
        ("/v1/payments", good | {"amount": "1"}, False),
        ("/v1/payments", good | {"currency": "EUR"}, False),
        ("/v1/batches", [good] * 10_001, False),
        ("/v1/requests", {"id": "i" * 139}, True),
        ("/v1/requests", {"id": "i" * 140}, False),
        ("/v1/requests", {"id": ""}, False),
        ("/v1/requests", {"amount": 0}, False),
        ("/v1/refunds", {"note": "5c1e"}, False),
        ("/v1/reclaims", {}, True),
        ("/v1/cancellations", {}, False),
    ]
    for path, body, is_valid in cases:
        schema = API["paths"][path]["post"]["requestBody"]["content"]["application/json"]["schema"]
        answer = customer.raw("POST", path, json=body)
        assert validator(schema).is_valid(body) == is_valid == answer.is_success, body
        assert is_valid or (answer.status_code, answer.json()["code"]) == (400, "invalid")
    for path in ["/v1/history?limit=0", "/v1/incoming?wait_ms=60001", "/v1/payments"]:
        assert customer.raw("GET", path).json()["code"] == "invalid"
    assert customer.raw("GET", "/v1/nothing").json()["code"] == "not_found"
    assert customer(get_payment, key="never").code == "not_found"
    assert customer(get_history, cursor="x").code == "unknown_cursor"


def test_the_read_only_token_moves_nothing(customer):
    to = get_balance.sync(client=customer.reader).address
    body = models.Payment(to=to, amount=1, key="read-only")
    answer = pay.sync_detailed(client=customer.reader, body=body)
    assert (answer.status_code, answer.parsed.code) == (403, "read_only")
    assert get_balance.sync(client=customer.client_with("x" * 64)).code == "unauthorized"
    assert customer(get_payment, key="read-only").code == "not_found"


def test_webhooks_are_signed_and_outlast_a_receivers_fault_and_a_crash(customer, tmp_path):
    posts, statuses = queue.Queue(), [500, 500, 204]

    class Receiver(BaseHTTPRequestHandler):
        def do_POST(self):
            body = self.rfile.read(int(self.headers["Content-Length"]))
            self.send_response(statuses.pop(0) if statuses else 503)
            self.end_headers()
            posts.put((body, dict(self.headers)))

    def next_post():
        body, headers = posts.get(timeout=60)
        event = Webhook(secret).verify(body, headers)
        validator({"$ref": "#/components/schemas/Notification"}).validate(event)
        return [it["amount"] for it in event["payments"]]

    with HTTPServer(("127.0.0.1", 0), Receiver) as receiver:
        threading.Thread(target=receiver.serve_forever, daemon=True).start()
        options = ["--webhook", f"http://127.0.0.1:{receiver.server_port}/paid"]
        with serving(tmp_path / "shop", *options) as shop:
            secret = Path(shop.said["webhook_secret_file"]).read_text()
            to = shop(get_balance).address
            customer(pay, body=models.Payment(to=to, amount=11, key="first"))
            assert [next_post() for _ in range(3)] == [[11]] * 3
            customer(pay, body=models.Payment(to=to, amount=22, key="second"))
            assert next_post() == [22]
        while not posts.empty():
            assert next_post() == [22]
        with serving(tmp_path / "shop", *options):
            assert next_post() == [22]
        receiver.shutdown()


def test_an_https_webhook_goes_only_to_a_trusted_receiver(customer, tmp_path, monkeypatch):
    posts, authority, tls = queue.Queue(), trustme.CA(), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    authority.cert_pem.write_to_path(tmp_path / "authority.pem")
    monkeypatch.setenv("SSL_CERT_FILE", str(tmp_path / "authority.pem"))
    monkeypatch.setenv("NO_PROXY", "127.0.0.1")

    class Receiver(BaseHTTPRequestHandler):
        def do_POST(self):
            posts.put((self.rfile.read(int(self.headers["Content-Length"])), dict(self.headers)))
            self.send_response(204)
            self.end_headers()

    def failures():
        lines = shop.raw("GET", "/metrics").text.splitlines()
        return sum(int(it.split()[1]) for it in lines if it.startswith("tally_wallet_webhook_f"))

    impostors = [trustme.CA().issue_cert("127.0.0.1"), authority.issue_cert("other.example")]
    impostors[0].configure_cert(tls)
    with HTTPServer(("127.0.0.1", 0), Receiver) as receiver:
        receiver.socket = tls.wrap_socket(receiver.socket, server_side=True)
        threading.Thread(target=receiver.serve_forever, daemon=True).start()
        url = f"https://127.0.0.1:{receiver.server_port}/paid"
        with serving(tmp_path / "shop", "--webhook", url) as shop:
            customer(pay, body=models.Payment(to=shop(get_balance).address, amount=33, key="tls"))
            for impostor in impostors:
                impostor.configure_cert(tls)
                # The first of them may have begun under the last certificate.
                enough, give_up = failures() + 2, time.monotonic() + 60
                while failures() < enough:
                    assert posts.empty() and time.monotonic() < give_up
                    time.sleep(0.05)
            authority.issue_cert("127.0.0.1").configure_cert(tls)
            secret = Path(shop.said["webhook_secret_file"]).read_text()
            event = Webhook(secret).verify(*posts.get(timeout=60))
            assert [it["amount"] for it in event["payments"]] == [33]
        receiver.shutdown()
