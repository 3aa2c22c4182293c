"""A merchant with a fee and a daily cap, whose two devices race to claim and to pay."""

from functools import partial

from wallets.town import COMMITTED, Device, expect, together

BASIS_POINTS, SWEEP_AT, DAILY = 150, 20, 300


class Tiers:
    def __init__(self, purse: Device) -> None:
        self.purse, self.town, self.rng = purse, purse.town, purse.rng
        base = self.town.run(self.town.program, "tier", "base", f"--dir={self.town.network}")
        expect(not base.exit, "a base tier with no limits can be set", base)

    def play(self) -> None:
        town, purse = self.town, self.purse
        merchant, collector = purse.open_account(1), Device(town, self.rng).new()
        terms = f"--fee-basis-points={BASIS_POINTS}", f"--sweep-at={SWEEP_AT}"
        line = town.program, "tier", "issue", f"--dir={town.network}", merchant.address, "merchant"
        line_end = f"--daily-cap={DAILY}", f"--collector={collector.address}"
        issued = town.run(*line, *terms, *line_end)
        if issued.exit:
            return town.count("tier: not issued")
        merchant.done("tier", "add", town.file(issued.out), "--key=tier")
        devices, taken, fees, sent = (merchant, merchant.restored()), 1, 0, 0
        for _ in range(5):
            amount = self.rng.randint(150, 900)
            purse.done("pay", merchant.address, amount, f"--key={town.name('sale')}")
            taken, fees = taken + amount, fees + -(-amount * BASIS_POINTS // 10_000)
            amounts = [self.rng.randint(20, 70) for _ in devices]
            orders = [("pay", purse.address, x, f"--key={town.name('pay')}") for x in amounts]
            racers = [partial(x.final, *order) for x, order in zip(devices, orders, strict=True)]
            answers = [*zip(amounts, together(*racers), strict=True)]
            sent += sum(amount for amount, answer in answers if answer.exit == COMMITTED)
            expect(sent <= DAILY, "a daily cap holds", answers)
            for amount, answer in answers:
                is_true = answer["code"] != "over_limit" or sent + amount > DAILY
                expect(is_true, "only a cap is called one", sent, amount, answer)
                town.count(f"capped: {answer['code'] or answer['status']}")
            together(*(partial(each.final, "claim") for each in devices))
        merchant.done("claim")
        for device in *devices, merchant.restored():
            device.expect_worth(taken - fees - sent)
        swept = collector.done("balance")["unclaimed"]
        expect(fees - SWEEP_AT < swept <= fees, "the collector gets the fees", fees, swept)

    def close(self) -> None:
        pass
