"""The operator's caps and fees, as an app meets them."""

from pathlib import Path

from helpers import killing_the_leader, operator, refused
from tally_wallet import Payment, Wallet, new_phrase
from test_wallet import NETWORK, funded


def test_a_merchant_pays_its_tiers_fee_and_keeps_to_its_daily_cap(tmp_path: Path) -> None:
    shop, customer = (funded(tmp_path / name, new_phrase()) for name in ("shop", "customer"))
    collector = Wallet.create(str(tmp_path / "collector"), NETWORK, new_phrase())
    shop.claim()
    operator("tier", "base")
    fee = ["--fee-basis-points", "200", "--collector", collector.address(), "--sweep-at", "1"]
    certificate = operator("tier", "issue", shop.address(), "merchant", "--daily-cap", "99", *fee)
    with killing_the_leader():
        assert not shop.add_tier("tier", certificate).commit.repeat
    assert shop.add_tier("tier", certificate).commit.repeat

    customer.pay(Payment(key="sale", to=shop.address(), amount=500))
    with killing_the_leader():
        shop.claim()
    assert (shop.balance().balance, collector.claim().amount) == (1490, 10)
    with refused("over_limit"):
        shop.pay(Payment(key="rent", to=customer.address(), amount=100))
    assert (shop.limits().tier, shop.limits().daily_cap) == ("merchant", 99)
