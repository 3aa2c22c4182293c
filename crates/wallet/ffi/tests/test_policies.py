"""Policies, approvals and recovery through the installed wheel."""

import time
from pathlib import Path

import pytest
from helpers import killing_the_leader, refused
from tally_wallet import (
    Kind,
    Payment,
    Policy,
    Power,
    Role,
    Wallet,
    WalletError,
    approve_recovery,
    member_key,
    new_phrase,
    parse_proposal,
    request_recovery,
)
from test_wallet import NETWORK, funded


def test_a_large_payment_needs_a_second_approver(tmp_path: Path) -> None:
    firm, phrase = funded(tmp_path / "firm", new_phrase()), new_phrase()
    to = Wallet.create(str(tmp_path / "supplier"), NETWORK, new_phrase()).address()
    board = Role(name="board", power=Power.GOVERN, keys=["self", member_key(phrase)], threshold=2)
    petty = Role(name="petty cash", power=Power.PAY, keys=["self"], daily_amount=50)
    firm.set_policy("policy", Policy(roles=[petty, board]))
    partner = Wallet.join(str(tmp_path / "partner"), NETWORK, firm.kit(), phrase)

    assert firm.propose_payment("pens", to, 50).commit is not None
    with refused("needs_approval"):
        firm.pay(Payment(key="van", to=to, amount=900))
    proposal = firm.propose_payment("van", to, 900, "a van").proposal
    assert proposal is not None
    shown = parse_proposal(proposal)
    assert (shown.kind, shown.to, shown.amount, shown.memo) == (Kind.SENT, to, 900, "a van")
    with killing_the_leader():
        assert not partner.approve(proposal).commit.repeat
    assert partner.approve(proposal).commit.repeat
    assert [used.sent for used in firm.policy().today] == [50, 900]
    assert firm.statement()[-1].balance == 50
    assert (firm.limits().tier, firm.limits().sent_today) == (None, 950)


def test_a_till_refunds_a_sale_and_pays_nobody(tmp_path: Path) -> None:
    shop, customer = (funded(tmp_path / name, new_phrase()) for name in ("shop", "customer"))
    phrase = new_phrase()
    roles = [
        Role(name="owner", power=Power.GOVERN, keys=["self"]),
        Role(name="till", power=Power.TILL, keys=[member_key(phrase)]),
    ]
    shop.set_policy("policy", Policy(roles=roles))
    till = Wallet.join(str(tmp_path / "till"), NETWORK, shop.kit(), phrase)
    sale = customer.pay(Payment(key="tea", to=shop.address(), amount=30, return_address=True))
    assert till.claim().amount == 30
    with killing_the_leader():
        assert not till.refund(sale.note).repeat
    assert till.refund(sale.note).repeat
    with refused("forbidden"):
        till.pay(Payment(key="theft", to=customer.address(), amount=1))
    assert shop.sync().balance == 1000


def approved_request(
    owner: Wallet, guardian: str, phrase: str, delay_seconds: int
) -> tuple[str, str]:
    """Names the guardian, and gives the kit and a request that it has approved for `phrase`."""
    roles = [
        Role(name="me", power=Power.GOVERN, keys=["self"]),
        Role(name="sister", power=Power.RECOVER, keys=[member_key(guardian)]),
    ]
    owner.set_policy("policy", Policy(roles=roles, recovery_delay_seconds=delay_seconds))
    kit = owner.kit()
    request = request_recovery(NETWORK, kit, phrase)
    return kit, approve_recovery(NETWORK, request, owner.address(), member_key(phrase), guardian)


def test_an_owner_vetoes_a_recovery(tmp_path: Path) -> None:
    owner, guardian, phrase = funded(tmp_path / "owner", new_phrase()), new_phrase(), new_phrase()
    kit, approved = approved_request(owner, guardian, phrase, delay_seconds=3600)
    heir = Wallet.start_recovery(str(tmp_path / "heir"), NETWORK, kit, [approved], phrase)
    with refused("too_soon"):
        heir.finish_recovery(phrase)
    with killing_the_leader():
        owner.veto_recovery("no")
    with refused("vetoed"):
        heir.finish_recovery(phrase)


def test_a_guardian_gives_an_account_back(tmp_path: Path) -> None:
    lost, guardian, phrase = funded(tmp_path / "lost", new_phrase()), new_phrase(), new_phrase()
    kit, approved = approved_request(lost, guardian, phrase, delay_seconds=1)
    with killing_the_leader():
        heir = Wallet.start_recovery(str(tmp_path / "heir"), NETWORK, kit, [approved], phrase)
    while (pending := heir.policy().recovery) and not pending.is_ready:
        time.sleep(0.2)
    with killing_the_leader():
        heir.finish_recovery(phrase)
    heir.pay(Payment(key="all", to=lost.address(), amount=1000))
    with pytest.raises(WalletError.LockedOut):
        lost.sync()
