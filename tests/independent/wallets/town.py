"""Wallet commands, each of which is recorded with its answer."""

import itertools
import json
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from random import Random
from typing import Any

COMMITTED, ERROR, UNKNOWN, FAILED, TOO_LATE, NEEDS_APPROVAL = 0, 1, 3, 4, 6, 7
PASSING = "unavailable", "overloaded"
"""The codes of errors that say nothing of the order."""
KILLED_SHARE = 0.1


class Violation(Exception):
    pass


def expect(holds: object, promise: str, *evidence: object) -> None:
    if not holds:
        raise Violation(f"{promise}: {evidence}")


def together(*works: Callable[[], "Answer"]) -> list["Answer"]:
    with ThreadPoolExecutor(len(works)) as threads:
        return [each.result() for each in [threads.submit(work) for work in works]]


@dataclass(frozen=True)
class Answer:
    exit: int
    out: str
    err: str

    def __getitem__(self, field: str) -> Any:
        """Of the last whole line of JSON."""
        lines = [x for x in self.out.splitlines() if x.startswith("{") and x.endswith("}")]
        return json.loads(lines[-1]).get(field) if lines else None

    @property
    def is_open(self) -> bool:
        return self.exit < 0 or self.exit == UNKNOWN or self["code"] in PASSING


class Town:
    def __init__(self, network: Path, out: Path, program: str, newest: str, ends: float) -> None:
        self.network, self.out, self.program, self.newest = network, out, program, newest
        self.ends = ends
        """By then every order must have its final answer."""
        self.counts: Counter[str] = Counter()
        self._numbers, self._lock = itertools.count(), threading.Lock()
        out.mkdir()
        self._record = (out / "commands.jsonl").open("w", buffering=1)

    def name(self, kind: str) -> str:
        return f"{kind}-{next(self._numbers)}"

    def file(self, text: str) -> Path:
        path = self.out / self.name("file")
        path.write_text(text)
        return path

    def count(self, what: str) -> None:
        with self._lock:
            self.counts[what] += 1

    def note(self, began: float, **exchange: object) -> None:
        with self._lock:
            self._record.write(
                json.dumps({"began": began, "ended": time.time(), **exchange}) + "\n"
            )

    def run(self, *words: object, stdin: str = "", kill_after: float | None = None) -> Answer:
        line, began, pipe = [*map(str, words)], time.time(), subprocess.PIPE
        with subprocess.Popen(line, stdin=pipe, stdout=pipe, stderr=pipe, text=True) as process:
            try:
                out, err = process.communicate(stdin, kill_after or max(self.ends - began, 1))
            except subprocess.TimeoutExpired:
                process.kill()
                out, err = process.communicate()
        answer = Answer(process.returncode, out, err)
        self.note(began, line=line, **vars(answer))
        self.count("commands")
        expect("panicked" not in err, "no command crashes", line, answer)
        return answer


class Device:
    def __init__(self, town: Town, rng: Random, program: str = "") -> None:
        self.town, self.rng, self.program = town, rng, program or town.program
        self.path = town.out / f"{town.name('device')}.wallet"
        self.phrase = self.address = ""

    def line(self, *words: object) -> list[str]:
        network = f"TALLY_NETWORK={self.town.network / 'client.json'}"
        start = "env", network, self.program, "wallet", f"--wallet={self.path}", "--json"
        return [*start, *map(str, words)]

    def once(self, *words: object, stdin: str = "", may_die: bool = False) -> Answer:
        dies = may_die and self.rng.random() < KILLED_SHARE
        after = self.rng.uniform(0.01, 0.8) if dies else None
        return self.town.run(*self.line(*words), stdin=stdin, kill_after=after)

    def final(self, *words: object, stdin: str = "", may_die: bool = True) -> Answer:
        """Repeats the command until its answer is final."""
        while (answer := self.once(*words, stdin=stdin, may_die=may_die)).is_open:
            expect(time.time() < self.town.ends, "every order ends", self.line(*words), answer)
            time.sleep(0.3)
        return answer

    def done(self, *words: object, stdin: str = "", may_die: bool = True) -> Answer:
        """An order that an outage makes fail is tried again."""
        answer = self.final(*words, stdin=stdin, may_die=may_die)
        while answer.exit == FAILED and answer["code"] in ("gave_up", "voided"):
            answer = self.final(*words, "--again", stdin=stdin, may_die=may_die)
        expect(answer.exit == COMMITTED, "a sound command works", self.line(*words), answer)
        return answer

    def new(self, *options: object) -> "Device":
        made = self.done("new", *options, may_die=False)
        self.phrase, self.address = made["phrase"], made["address"]
        return self

    def restored(self, program: str = "") -> "Device":
        twin = Device(self.town, self.rng, program or self.program)
        twin.phrase, twin.address = self.phrase, self.address
        twin.done("restore", stdin=self.phrase, may_die=False)
        return twin

    def open_account(self, amount: int) -> "Device":
        """A new one, which this device pays."""
        other = Device(self.town, self.rng).new()
        self.done("pay", other.address, amount, f"--key={self.town.name('fund')}")
        other.expect_worth(amount)
        other.done("claim")
        return other

    def expect_worth(self, amount: int) -> None:
        """A new command has seen nothing of other wallets, so it may read a few seconds back."""
        fields = "balance", "unclaimed", "held", "mandated"
        for _ in range(4):
            funds = self.done("balance")
            if sum(funds[each] or 0 for each in fields) == amount:
                return self.town.count("balances")
            time.sleep(1)
        raise Violation(f"the balance follows from the answers: {self.path} {amount} {funds}")
