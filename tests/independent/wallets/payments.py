"""Two devices of one account pay a shop that listens, and race each other for every key."""

import json
import subprocess
import time
from functools import partial

from wallets.town import COMMITTED, FAILED, TOO_LATE, Answer, Device, expect, together

FUNDS = 10**6


class Payments:
    def __init__(self, purse: Device) -> None:
        self.town, self.rng = purse.town, purse.rng
        self.phone, self.shop = purse.open_account(FUNDS), purse.open_account(1)
        self.tablet = self.phone.restored()
        self.orders: dict[str, tuple[list[object], Answer]] = {}
        self.paid: dict[str, int] = {}
        self.heard = self.shop.path.with_suffix(".heard")
        with self.heard.open("w") as out, self.heard.with_suffix(".err").open("w") as err:
            self.watch = subprocess.Popen(self.shop.line("watch"), stdout=out, stderr=err)

    def play(self) -> None:
        key, amount = self.town.name("key"), self.rng.randint(1, 100)
        order: list[object] = ["pay", self.shop.address, amount, f"--key={key}", f"--memo={key}"]
        one, other = self.rng.sample([self.phone, self.tablet], 2)
        hurried = partial(one.final, f"--give-up={self.rng.choice([1, 3, 10, 120])}", *order)
        way = self.rng.choice(["alone", "twice", "cancel", "leave"])
        if way == "alone":
            answers = [hurried()]
        elif way == "twice":
            answers = together(hurried, partial(other.final, *order))
        elif way == "leave":
            one.once(*order, "--no-wait")
            answers = [other.final(*order), one.final(*order)]
        else:
            self.town.run(*one.line(*order), kill_after=self.rng.uniform(0.03, 0.5))
            cancel = self.rng.choice([one, one, other]).final("cancel", key)
            answers = [one.final(*order)]
            ends = (cancel.exit, answers[0].exit)
            is_true = ends in [(0, FAILED), (TOO_LATE, COMMITTED)] or cancel["code"] == "not_found"
            expect(is_true, "a cancel is true", key, cancel)
        self.orders[key] = order, answers[0]
        for answer in answers:
            self.expect_same(key, answer)
        self.town.count(f"{way}: {answers[0]['status']}")
        if answers[0].exit == COMMITTED:
            self.paid[key] = amount
        if self.rng.random() < 0.05:
            self.phone.restored().expect_worth(FUNDS - sum(self.paid.values()))
            self.town.count("restores")

    def expect_same(self, key: str, answer: Answer) -> None:
        first = self.orders[key][1]
        same = all(answer[field] == first[field] for field in ("status", "transaction", "height"))
        expect(same and answer.exit in (COMMITTED, FAILED), "an answer is final", first, answer)

    def close(self) -> None:
        total, newest = sum(self.paid.values()), self.town.newest
        auditor = self.phone.restored(newest)
        self.tablet.program = newest
        for key, (order, _) in self.orders.items():
            self.expect_same(key, auditor.final(*order))
        devices = self.phone, self.tablet, self.phone.restored(), auditor
        for device in devices:
            device.expect_worth(FUNDS - total)
        lists = [
            self.town.run(*(x for x in each.line("history", "--csv") if x != "--json")).out
            for each in devices
        ]
        expect(len({*lists}) == 1 and lists[0], "every device prints the same statement", lists)
        time.sleep(5)
        expect(self.watch.poll() is None, "a listener outlives every fault", self.heard)
        self.watch.terminate()
        self.watch.wait()
        lines = map(json.loads, self.heard.read_text().splitlines())
        heard = sorted((line["memo"], line["amount"]) for line in lines if line["memo"])
        odd = {*heard} ^ {*self.paid.items()}
        expect(heard == sorted(self.paid.items()), "a shop hears of each payment once", odd)
        self.shop.restored().expect_worth(1 + total)
