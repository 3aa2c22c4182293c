"""Holds and mandates, with two tills that race each other, the guest and the expiry."""

import json
import time
from functools import partial

from wallets.town import COMMITTED, FAILED, Answer, Device, expect, together

FUNDS, HELD, PERIODS = 10**6, 50, 3
ENDED = "hold_captured", "hold_cancelled", "hold_expired", "hold_not_open", "hold_ended"


class Holds:
    def __init__(self, purse: Device) -> None:
        self.town, self.rng = purse.town, purse.rng
        self.guest, self.hotel = purse.open_account(FUNDS), purse.open_account(1)
        self.tills = self.hotel, self.hotel.restored()
        self.captures: list[tuple[list[object], Answer]] = []
        self.captured: dict[str, list[int]] = {}

    def capture(self, till: Device, hold: str) -> Answer:
        amount = self.rng.randint(1, HELD)
        order: list[object] = ["capture", hold, amount, f"--key={self.town.name('bill')}"]
        answer = till.final(*order)
        self.town.count(f"capture: {answer['code'] or answer['status']}")
        if answer.exit == COMMITTED:
            self.captures.append((order, answer))
            self.captured[hold].append(amount)
        else:
            known = answer.exit == FAILED or answer["code"] in (*ENDED, "not_found")
            expect(known, "a capture ends as the manual says", order, answer)
        return answer

    def play(self) -> None:
        is_mandate, seconds = self.rng.random() < 0.4, self.rng.choice([2, 4, 8])
        terms = [self.hotel.address, HELD, f"--key={self.town.name('hold')}"]
        if is_mandate:
            terms += [f"--every={seconds}s", f"--periods={PERIODS}"]
            hold = self.guest.done("mandate", "create", *terms)["hold"]
        else:
            hold = self.guest.done("hold", *terms, f"--expires-in={seconds}s")["hold"]
        self.captured[hold] = []
        for turn in range(PERIODS if is_mandate else 1):
            time.sleep(self.rng.uniform(0, seconds))
            racers = [partial(self.capture, till, hold) for till in self.tills]
            if is_mandate and turn and self.rng.random() < 0.5:
                racers.append(partial(self.guest.final, "mandate", "cancel", hold))
            together(*racers)
        most = PERIODS if is_mandate else 1
        expect(len(self.captured[hold]) <= most, "a period is captured once", hold)
        self.guest.expect_worth(FUNDS - self.total())

    def total(self) -> int:
        return sum(map(sum, self.captured.values()))

    def close(self) -> None:
        time.sleep(8 * PERIODS)
        guest, hotel = self.guest.restored(), self.hotel.restored()
        for order, first in self.captures:
            again = hotel.final(*order)
            expect(again["transaction"] == first["transaction"], "a capture is final", first, again)
        for device in self.guest, guest:
            device.expect_worth(FUNDS - self.total())
            funds = device.done("balance")
            expect(funds["spendable"] == FUNDS - self.total(), "an expired hold is free", funds)
        for device in *self.tills, hotel:
            device.expect_worth(1 + self.total())
        wanted = sorted((hold, x) for hold, amounts in self.captured.items() for x in amounts)
        for device in self.guest, guest, *self.tills, hotel:
            rows = json.loads(device.done("holds").out)
            listed = sorted((x["hold"], x["captured"]) for x in rows if x["status"] == "captured")
            odd = {*listed} ^ {*wanted}
            expect(listed == wanted, "every device lists each capture", device.path, odd)
        guest.done("pay", hotel.address, FUNDS - self.total(), "--key=all")
