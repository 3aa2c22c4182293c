"""Policies, approvals and recovery through the installed wheel."""

import time
from pathlib import Path

import pytest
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
    with pytest.raises(WalletError.Invalid, match="approval"):
        firm.pay(Payment(key="van", to=to, amount=900))
    proposal = firm.propose_payment("van", to, 900, "a van").proposal
    assert proposal is not None
    shown = parse_proposal(proposal)
    assert (shown.kind, shown.to, shown.amount, shown.memo) == (Kind.SENT, to, 900, "a van")
    assert partner.approve(proposal).commit is not None
    assert [used.sent for used in firm.policy().today] == [50, 900]
    assert firm.statement()[-1].balance == 50
    assert (firm.limits().tier, firm.limits().sent_today) == (None, 950)


def test_a_guardian_gives_an_account_back(tmp_path: Path) -> None:
    lost, guardian, phrase = funded(tmp_path / "lost", new_phrase()), new_phrase(), new_phrase()
    roles = [
        Role(name="me", power=Power.GOVERN, keys=["self"]),
        Role(name="sister", power=Power.RECOVER, keys=[member_key(guardian)]),
    ]
    lost.set_policy("policy", Policy(roles=roles, recovery_delay_seconds=1))
    kit = lost.kit()

    request = request_recovery(NETWORK, kit, phrase)
    approved = approve_recovery(NETWORK, request, member_key(phrase), guardian)
    heir = Wallet.start_recovery(str(tmp_path / "heir"), NETWORK, kit, [approved], phrase)
    while (pending := heir.policy().recovery) and not pending.is_ready:
        time.sleep(0.2)
    heir.finish_recovery(phrase)
    heir.pay(Payment(key="all", to=lost.address(), amount=1000))
    with pytest.raises(WalletError.LockedOut):
        lost.sync()
