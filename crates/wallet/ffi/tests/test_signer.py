"""A signing key that the wallet never holds. OpenSSL signs in DER, as enclaves do."""

import subprocess
from pathlib import Path

from helpers import killing_the_leader, refused
from tally_wallet import (
    Options,
    Payment,
    Policy,
    Power,
    Role,
    Signer,
    SigningRequest,
    Wallet,
    new_phrase,
)
from test_wallet import NETWORK, funded


def openssl(*arguments: str, given: bytes = b"") -> bytes:
    return subprocess.check_output(["openssl", *arguments], input=given)


def test_a_signer_is_shown_each_payment_and_may_decline_or_raise(tmp_path: Path) -> None:
    secret = str(tmp_path / "key.pem")
    openssl("ecparam", "-name", "prime256v1", "-genkey", "-out", secret)

    class Enclave(Signer):
        def key(self) -> str:
            return "p256:" + openssl("ec", "-in", secret, "-pubout", "-outform", "DER")[-65:].hex()

        def sign(self, request: SigningRequest) -> bytes | None:
            (order,) = request.orders
            if order.memo == "raise":
                raise RuntimeError("a signer's own fault")
            # The wallet answers other calls meanwhile.
            if order.amount > phone.balance().balance // 2:
                return None
            return openssl("dgst", "-sha256", "-sign", secret, given=request.message)

    owner = funded(tmp_path / "owner", new_phrase())
    role = Role(name="owner", power=Power.GOVERN, keys=["self", Enclave().key()])
    owner.set_policy("policy", Policy(roles=[role]))
    options = Options(signer=Enclave())
    phone = Wallet.restore_view(str(tmp_path / "phone"), NETWORK, owner.view_key(), options)
    to = Wallet.create(str(tmp_path / "shop"), NETWORK, new_phrase()).address()
    for amount, memo in [(900, ""), (5, "raise")]:
        with refused("declined"):
            phone.pay(Payment(key="k", to=to, amount=amount, memo=memo))
    with killing_the_leader():
        phone.pay(Payment(key="k", to=to, amount=5))
    assert owner.sync().balance == 995
