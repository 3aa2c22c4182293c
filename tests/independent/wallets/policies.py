"""Accounts with a policy: clerks who race for a daily limit, approvers, and recoveries."""

import json
import time
from functools import partial
from typing import Any

from wallets.town import COMMITTED, FAILED, NEEDS_APPROVAL, Answer, Device, expect, together

FUNDS, DAILY, DELAY_SECONDS = 1000, 100, 5
VETO = "recover", "veto", "--key=veto"


class Member(Device):
    def __init__(self, beside: Device) -> None:
        super().__init__(beside.town, beside.rng)
        made = self.done("member", "new")
        self.key, self.phrase = made["key"], made["phrase"]


def role(name: str, power: str, *keys: str, **limits: int) -> dict[str, Any]:
    return {"name": name, "power": power, "keys": keys, **limits}


def rule(owner: Device, *roles: dict[str, Any]) -> str:
    """Gives the kit."""
    policy = {"roles": roles, "recovery_delay_seconds": DELAY_SECONDS}
    owner.done("policy", "set", owner.town.file(json.dumps(policy)), "--key=policy")
    return str(owner.town.file(owner.done("policy", "kit")["kit"]))


class Policies:
    def __init__(self, purse: Device) -> None:
        self.purse, self.town, self.rng = purse, purse.town, purse.rng

    def play(self) -> None:
        owner, payee = self.purse.open_account(FUNDS), Device(self.town, self.rng).new()
        members = till, *clerks, ann, bo = [Member(owner) for _ in range(5)]
        kit = rule(
            owner,
            role("till", "till", till.key),
            role("clerks", "pay", *(each.key for each in clerks), daily_amount=DAILY),
            role("board", "govern", "self", ann.key, bo.key, threshold=2),
        )
        for member in members:
            member.done("join", kit, stdin=member.phrase, may_die=False)
        refused = till.final("pay", payee.address, 1, "--key=theft")
        expect(refused["code"] == "forbidden", "a till pays nobody", refused)
        paid = 0
        for _ in range(3):
            amounts = [self.rng.randint(20, 60) for _ in clerks]
            orders = [("pay", payee.address, x, f"--key={self.town.name('pay')}") for x in amounts]
            racers = [partial(x.final, *order) for x, order in zip(clerks, orders, strict=True)]
            answers = [*zip(amounts, together(*racers), strict=True)]
            paid += sum(amount for amount, answer in answers if answer.exit == COMMITTED)
            expect(paid <= DAILY, "a daily limit holds", answers)
            for amount, answer in answers:
                is_over = answer["code"] == "over_limit" and paid + amount > DAILY
                has_ended = answer.exit == COMMITTED or answer["code"] == "gave_up"
                expect(is_over or has_ended, "only a limit refuses a clerk", paid, amount, answer)
                self.town.count(f"clerk: {answer['code'] or answer['status']}")
        proposal = owner.final("propose", "--key=van", "pay", payee.address, 500)
        expect(proposal.exit == NEEDS_APPROVAL, "one key of two pays nothing", proposal)
        file = self.town.file(proposal["proposal"])
        approvals = together(*(partial(each.final, "approve", file) for each in (ann, bo)))
        self.town.count(f"approvals: {sorted(x['code'] or x['status'] for x in approvals)}")
        same = len({each["transaction"] for each in approvals}) == 1
        expect(same, "approvers hear of one payment", approvals)
        paid += 500 * (approvals[0].exit == COMMITTED)
        payee.expect_worth(paid)
        for device in owner, till:
            device.expect_worth(FUNDS - paid)

    def close(self) -> None:
        pass


class Recoveries(Policies):
    def play(self) -> None:
        owner = self.purse.open_account(FUNDS)
        guardian, heir = Member(owner), Member(owner)
        kit = rule(owner, role("me", "govern", "self"), role("sister", "recover", guardian.key))
        as_heir = partial(heir.final, "recover", stdin=heir.phrase, may_die=False)
        request = self.town.file(as_heir("request", kit)["request"])
        words = "recover", "approve", request, f"--account={owner.address}", f"--heir={heir.key}"
        approved = self.town.file(guardian.done(*words, stdin=guardian.phrase)["request"])
        began = time.monotonic()
        if (started := as_heir("start", kit, approved)).exit != COMMITTED:
            expect(started.exit == FAILED, "a recovery starts or fails", started)
            return self.town.count("recovery: not started")
        early = as_heir("finish")
        if early.exit == COMMITTED:
            expect(time.monotonic() - began > DELAY_SECONDS, "a recovery waits", early)
            finish, veto = early, owner.final(*VETO)
        else:
            expect(early["code"] in ("too_soon", "gave_up"), "a recovery waits", early)
            time.sleep(DELAY_SECONDS + 1)

            def veto_soon() -> Answer:
                time.sleep(self.rng.uniform(0, 1.5))
                return owner.final(*VETO)

            finish, veto = together(partial(as_heir, "finish"), veto_soon)
        self.town.count(f"recovery: {finish['code'] or 'finished'}, veto {veto['code'] or 'made'}")
        expect(finish.exit or veto.exit, "of a recovery and its veto, one wins", finish, veto)
        winner, loser = (owner, heir) if finish.exit else (heir, owner)
        refused = loser.final("pay", self.purse.address, 1, "--key=loser")
        expect(refused.exit, "the loser cannot pay", finish, veto, refused)
        winner.done("pay", self.purse.address, FUNDS - 1, "--key=winner")
        winner.expect_worth(1)
