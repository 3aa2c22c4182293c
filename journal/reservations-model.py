"""A random model of reservations: one account, three gateways, five job stores and one log.

Gateways see old blocks, crash, repeat orders and leave strays, and hints of orphans may be false.
Two job stores may be wiped. Intents have deadlines and callers have patience. Keepers release, the
operator freezes, a note is spent elsewhere, and a resume loses blocks. It leaves out the pool and Raft.

`python reservations-model.py SEEDS` checks the promise with all rules, and then without each.
"""

import random
import sys
from dataclasses import dataclass, field, replace
from typing import Any, NamedTuple

LEAP = 10_000


class Intent(NamedTuple):
    nonce: int
    old: str
    new: str
    kind: str


INTENTS = {
    "P1": Intent(1, "0", "a", "pay"),
    "C": Intent(1, "0", "c", "claim"),
    "Q": Intent(1, "0", "q", "pay"),
    "X": Intent(1, "0", "x", "nothing"),
    "P2": Intent(2, "c", "d", "pay"),
    "R2": Intent(2, "a", "e", "pay"),
    "D2": Intent(2, "c", "f", "claim"),
    "X2": Intent(2, "a", "g", "nothing"),
}
PARENT = {
    k: next((p for p in INTENTS if INTENTS[p].new == v.old), None) for k, v in INTENTS.items()
}
RULES = """judge_by_kind judge_by_reference earlier_rival_waits tip_reaches_reference grant_needs_free
grant_needs_parent say_after_grant store_on_majority order_by keep_reserved adopt keeper_fetches
repeat_only_raises say_after_raise parents_last_as_long release_by_all_stores
release_names_grant keeper_goes_by_reservation resume_leaps freeze_only_delays""".split()


@dataclass(frozen=True)
class Reservation:
    intent: str
    granted_at: int
    keeper: int
    until: int


@dataclass
class Block:
    clock: int = 0
    nonce: int = 0
    state: str = "0"
    is_frozen: bool = False
    is_note_spent: bool = False
    reserved: dict[int, Reservation] = field(default_factory=dict)
    # By nonce: the intent that took it, and when that came to its gateway.
    won: dict[int, tuple[str, int]] = field(default_factory=dict)


@dataclass
class Job:
    seen: int
    came: int
    until: int
    reference: int | None = None
    stores: set[int] = field(default_factory=set)
    order_by: int = 0
    has_caller: bool = True


@dataclass
class Gateway:
    run: int
    tip: int
    jobs: dict[str, Job] = field(default_factory=dict)
    out: list[Any] = field(default_factory=list)
    sent: list[Any] = field(default_factory=list)


class World:
    def __init__(self, seed: int, off: str | None) -> None:
        self.rng, self.off, self.runs = random.Random(seed), off, 0
        self.blocks, self.log, self.strays = [Block()], list[Any](), list[list[Any]]()
        self.stores = [dict[str, int]() for _ in range(5)]
        self.deadline = {k: self.rng.choice([12, 99, 99, 99]) for k in INTENTS}
        # By intent: the block that granted it, and the time that its caller was promised.
        self.said = dict[str, tuple[int, int]]()
        self.stopped = set[str]()
        self.gateways = [self.start() for _ in range(3)]
        self.slowness = self.rng.choice([0, 0.03, 0.15])

    def on(self, rule: str) -> bool:
        return rule != self.off

    def start(self) -> Gateway:
        self.runs += 1
        return Gateway(self.runs, len(self.blocks) - 1)

    def judge(self, b: Block, held: dict[int, Reservation], entry: Any) -> None:
        _, k, reference, came = entry
        it, x = INTENTS[k], held.get(INTENTS[k].nonce)
        if (it.nonce, it.old) != (b.nonce + 1, b.state) or b.clock > self.deadline[k]:
            return
        if b.is_frozen or k == "C" and b.is_note_spent:
            return
        if x and x.intent != k and INTENTS[x.intent].old == it.old:
            if it.kind != "nothing" and self.on("judge_by_kind"):
                return
            if reference < x.granted_at and self.on("judge_by_reference"):
                return
        b.nonce, b.state, b.won[it.nonce] = it.nonce, it.new, (k, came)

    def obey(self, b: Block, order: Any) -> None:
        held = b.reserved
        if order[0] == "reserve":
            _, k, run, order_by, until = order
            it, x = INTENTS[k], held.get(INTENTS[k].nonce)
            is_late = b.clock > order_by and self.on("order_by")
            if is_late or b.is_frozen or b.clock > until or it.nonce <= b.nonce:
                return
            if x and x.intent == k:
                raised = max(x.until, until) if self.on("repeat_only_raises") else until
                held[it.nonce] = replace(x, until=raised)
            elif (not x or not self.on("grant_needs_free")) and (
                it.old == below(b, it.nonce) or not self.on("grant_needs_parent")
            ):
                held[it.nonce] = Reservation(k, len(self.blocks), run, until)
        elif order[0] == "release" and (x := held.get(order[1])):
            if x.keeper == order[3] and (
                x.granted_at == order[2] or not self.on("release_names_grant")
            ):
                b.reserved = {n: it for n, it in held.items() if n < order[1]}
        elif order[0] == "adopt":
            for nonce, x in held.items():
                held[nonce] = replace(x, keeper=order[2]) if x.keeper == order[1] else x

    def close(self, elapsed: int = 1) -> None:
        last = self.blocks[-1]
        b = replace(
            last, clock=last.clock + elapsed, reserved=dict(last.reserved), won=dict(last.won)
        )
        for entry in self.log:
            if entry[0] == "tx":
                self.judge(b, last.reserved, entry)
            elif entry[0] == "freeze":
                b.is_frozen = entry[1]
            b.is_note_spent |= entry[0] == "spend"
        for nonce, x in sorted(b.reserved.items()):
            if nonce <= b.nonce or x.until < b.clock or INTENTS[x.intent].old != below(b, nonce):
                del b.reserved[nonce]
        for entry in self.log:
            self.obey(b, entry)
        self.log.clear()
        self.blocks.append(b)
        named = {x.intent for x in b.reserved.values()} if self.on("keep_reserved") else set()
        self.stores = [
            {k: by for k, by in it.items() if by >= b.clock or k in named} for it in self.stores
        ]

    def take(self, g: Gateway, k: str, until: int, has_caller: bool) -> None:
        until = min(until, self.deadline[k])
        job = g.jobs.setdefault(k, Job(g.tip, len(self.blocks) - 1, until, has_caller=has_caller))
        job.until = max(job.until, until)

    def work(self, g: Gateway, k: str, is_calm: bool) -> None:
        b, job, it = self.blocks[g.tip], g.jobs[k], INTENTS[k]
        x = b.reserved.get(it.nonce)
        is_kept = x is not None and (x.intent, x.keeper) == (k, g.run)
        is_stopped = (
            k == "C" and b.is_note_spent or b.is_frozen and not self.on("freeze_only_delays")
        )
        is_overtaken = it.nonce <= b.nonce or it.nonce == b.nonce + 1 and it.old != b.state
        if is_stopped or is_overtaken or b.clock > job.until:
            if x and is_kept and is_stopped:
                g.out.append(("release", it.nonce, x.granted_at, g.run))
                self.stopped.add(f"{k}@{x.granted_at}")
            if is_stopped or not is_kept or self.on("keeper_goes_by_reservation"):
                del g.jobs[k]
            return
        line = [q for q in (PARENT[k], k) if q and INTENTS[q].nonce > b.nonce]
        until = min(job.until, *(self.deadline[q] for q in line))
        if x and x.intent == k and it.kind == "pay" and job.has_caller:
            lasts = self.on("parents_last_as_long")
            times = [
                b.reserved[INTENTS[q].nonce].until for q in line if INTENTS[q].nonce in b.reserved
            ]
            if min(times if lasts else times[-1:]) >= until or not self.on("say_after_raise"):
                self.say(b, line, until)
        if is_calm or self.rng.random() < self.slowness:
            job.reference = len(self.blocks) - 1
        if job.reference is not None:
            is_early = x and x.intent != k and job.seen < x.granted_at
            if g.tip < job.reference and self.on("tip_reaches_reference"):
                return
            if not (is_early and self.on("earlier_rival_waits")):
                g.out.append(("tx", k, job.reference, job.came))
        elif it.kind == "pay" and job.has_caller and all(q in g.jobs for q in line):
            self.ask(g, line, until)

    def ask(self, g: Gateway, line: list[str], until: int) -> None:
        b, jobs = self.blocks[g.tip], {q: g.jobs[q] for q in line}
        enough = 3 if self.on("store_on_majority") else 1
        for q, job in jobs.items():
            job.order_by = job.order_by or b.clock + 4
            count = self.rng.choice([1, 3]) if len(job.stores) < enough else 0
            for place in self.rng.sample(range(5), count):
                self.stores[place][q] = max(self.stores[place].get(q, 0), job.order_by)
                job.stores.add(place)
        if all(len(it.stores) >= enough for it in jobs.values()):
            for q, job in jobs.items():
                is_raised = q == line[-1] or self.on("parents_last_as_long")
                g.out.append(("reserve", q, g.run, job.order_by, until if is_raised else job.until))
            if not self.on("say_after_grant"):
                self.say(b, line, until)

    def say(self, b: Block, line: list[str], until: int) -> None:
        for q in line:
            x = b.reserved.get(INTENTS[q].nonce)
            granted_at, earlier = self.said.get(q, (-1, 0))
            now = x.granted_at if x else len(self.blocks)
            if now >= granted_at:
                self.said[q] = (now, max(until, earlier if now == granted_at else 0))

    def see(self, g: Gateway) -> None:
        g.tip = min(g.tip + self.rng.choice([1, 9]), len(self.blocks) - 1)
        for nonce, x in self.blocks[g.tip].reserved.items():
            if (
                x.keeper != g.run
                or x.intent in g.jobs
                and not self.on("keeper_goes_by_reservation")
            ):
                continue
            asked = (
                self.stores if self.on("release_by_all_stores") else self.rng.sample(self.stores, 3)
            )
            if (
                x.intent in g.jobs
                or any(x.intent in it for it in asked)
                and self.on("keeper_fetches")
            ):
                self.take(g, x.intent, x.until, has_caller=False)
            else:
                g.out.append(("release", nonce, x.granted_at, g.run))

    def adopt(self, g: Gateway, orphans: list[int]) -> None:
        if orphans and self.on("adopt"):
            g.out.append(("adopt", self.rng.choice(orphans), g.run))

    def crash(self, place: int) -> None:
        self.strays.append(self.gateways[place].out)
        self.gateways[place] = self.start()

    def resume(self) -> None:
        """Heights stay, and the state goes back. The replicas keep the job stores of that time, or none."""
        self.blocks.append(replace(self.rng.choice(self.blocks), clock=self.blocks[-1].clock))
        self.log, self.stores = [], [{} for _ in range(5)]
        self.close(LEAP if self.on("resume_leaps") else 1)
        self.deadline = dict.fromkeys(INTENTS, 99)

    def step(self) -> None:
        rng, place = self.rng, self.rng.randrange(3)
        g, roll = self.gateways[place], rng.random()
        if roll < 0.10:
            k = rng.choice(list(INTENTS))
            for q in (k, PARENT[k] if rng.random() < 0.8 else None):
                if q:
                    self.take(g, q, self.blocks[g.tip].clock + rng.choice([3, 60]), has_caller=True)
        elif roll < 0.47 and g.jobs:
            self.work(g, rng.choice(sorted(g.jobs)), is_calm=False)
        elif roll < 0.70 and g.out:
            g.sent.append(g.out.pop(0))
            self.log.append(g.sent[-1])
        elif 0.70 < roll < 0.78:
            self.close()
        elif 0.78 < roll < 0.93:
            self.see(g)
        elif 0.93 < roll < 0.938:
            self.log.append(
                rng.choice([("freeze", not self.blocks[-1].is_frozen)] * 5 + [("spend",)])
            )
        elif 0.938 < roll < 0.9385:
            self.resume()
        elif 0.94 < roll < 0.955:
            g.out = g.sent[-6:] + g.out
        elif 0.955 < roll < 0.97:
            self.crash(place)
        elif 0.97 < roll < 0.99 and any(self.strays):
            self.log.append(rng.choice([it for it in self.strays if it]).pop(0))
        elif roll > 0.99:
            self.adopt(g, [x.keeper for x in self.blocks[-1].reserved.values()])

    def heal(self) -> None:
        """The phones have left, and every gateway may be lost."""
        for store in self.rng.sample(self.stores, self.rng.choice([0, 2])):
            store.clear()
        for place in range(3):
            if self.rng.random() < 0.6:
                self.crash(place)
        self.log += [("freeze", False), *(it for stray in self.strays for it in stray)]
        for _ in range(10):
            self.close()
            live = {g.run for g in self.gateways}
            for g in self.gateways:
                g.tip = len(self.blocks) - 1
                self.see(g)
                self.adopt(
                    g, [x.keeper for x in self.blocks[-1].reserved.values() if x.keeper not in live]
                )
                for k in sorted(g.jobs, key=lambda k: INTENTS[k].nonce):
                    self.work(g, k, is_calm=True)
                self.log, g.out = self.log + g.out, []

    def ending(self, k: str) -> str | None:
        """How a promise has ended, unless it was broken."""
        last, (granted_at, until) = self.blocks[-1], self.said[k]
        winner, came = last.won.get(INTENTS[k].nonce, ("", 0))
        if winner == k:
            return "committed"
        if winner and INTENTS[winner].kind == "nothing" and came >= granted_at:
            return "cancelled"
        if f"{k}@{granted_at}" in self.stopped:
            return "stopped"
        if until < last.clock:
            return "out of time"
        parent = PARENT[k]
        ending = self.ending(parent) if parent in self.said else None
        return ending if ending in ("cancelled", "stopped") else None


def below(b: Block, nonce: int) -> str | None:
    if nonce == b.nonce + 1:
        return b.state
    return INTENTS[b.reserved[nonce - 1].intent].new if nonce - 1 in b.reserved else None


def search(off: str | None, seeds: int) -> str:
    endings = dict[str, int]()
    for seed in range(seeds):
        world = World(seed, off)
        for _ in range(world.rng.choice([60, 150, 250])):
            world.step()
        world.heal()
        for k in world.said:
            if (ending := world.ending(k)) is None:
                return f"fails at seed {seed}"
            endings[ending] = endings.get(ending, 0) + 1
    return f"holds for {seeds} seeds: {endings}"


if __name__ == "__main__":
    print("all rules:", search(None, int(sys.argv[1])), flush=True)
    for rule in RULES:
        print(f"without {rule}:", search(rule, int(sys.argv[1])), flush=True)
