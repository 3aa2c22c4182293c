"""Phones that leave once they hear "accepted", and the check of all that they were told."""

import asyncio
import os
import random
import shutil
import tempfile
import time
from collections import Counter
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from client.wallet import Transaction, Wallet
from harness.api import Caller, accounts, payment, word
from harness.network import Network
from protocol.pages import proved_page
from protocol.transactions import Note

BEGAN = time.monotonic()
run = asyncio.to_thread


def say(*words: object) -> None:
    print(f"{time.monotonic() - BEGAN:6.1f}", *words, flush=True)


@dataclass
class Sent:
    made: Transaction
    kind: str
    at: float
    heard: list[tuple[float, str, str, int]] = field(default_factory=list)
    end: str = ""

    def was_told(self, what: str) -> bool:
        return any(it[2] == what for it in self.heard)


class Phones:
    def __init__(self, net: Network) -> None:
        self.net, self.wallets = net, accounts(net)
        self.callers: dict[str, Caller] = {}
        self.record: list[Sent] = []
        self.tasks: list[asyncio.Task[Any]] = []
        self.names, self.genesis = net.all("gateway"), self.wallets[0].genesis
        self.random = random.Random(1)

    async def begin(self) -> "Phones":
        self.tip = await Caller(self.net).tip()
        self.tasks.append(asyncio.create_task(self._follow()))
        return self

    def gateway(self) -> str:
        return self.random.choice(self.names)

    async def call(self, gateway: str, seconds: float = 4, **body: Any) -> Any:
        caller = self.callers.get(gateway)
        if not caller or caller._session.ended():
            if caller:
                await asyncio.sleep(0.2)
            if self.callers.get(gateway) is caller:
                self.callers[gateway] = Caller(self.net, gateway)
                if caller:
                    asyncio.create_task(caller.channel.close())
        if "prove" in body:
            made, more = body["prove"]
            body["prove"] = self.callers[gateway].job(made) | more
        return await self.callers[gateway].call(seconds, **body)

    async def _follow(self) -> None:
        from protocol.headers import committed_header

        while True:
            reply = await self.call(self.gateway(), 1, get_header={})
            if word(reply) == "header":
                tip = committed_header(self.genesis, reply.header.header)
                self.tip = max(self.tip, tip, key=lambda it: it.height)
            await asyncio.sleep(0.3)

    async def send(
        self, made: Transaction, kind: str, stay_s: float = 6, gateway: str = "", **more: Any
    ) -> Sent:
        sent, target = Sent(made, kind, time.monotonic()), gateway or self.gateway()
        self.record.append(sent)
        while time.monotonic() < sent.at + stay_s:
            reply = await self.call(target, prove=(made, more))
            heard = word(reply)
            wait = reply.outcome.accepted.expected_wait_ms
            sent.heard.append((round(time.monotonic() - BEGAN, 1), target, heard, wait))
            if heard in ("accepted", "committed", "never", "BAD_WITNESS"):
                break
            if not reply.refusal.is_queued:
                target = gateway or self.gateway()
            await asyncio.sleep(1)
        return sent

    async def fund_notes(self, payees: list[Wallet]) -> None:
        """Gives each a note to claim."""
        self.notes = {it.account: Note(it.account, 5, os.urandom(16)) for it in payees}
        pays = [(self.notes[it.account], it.address) for it in payees]
        await Caller(self.net).commit(payment(self.wallets.pop(), self.tip, pays=pays))

    async def phone(self, wallet: Wallet, life_s: float) -> None:
        draw, gateway = self.random.random(), self.gateway()
        if note := getattr(self, "notes", {}).get(wallet.account):
            listed = await self.call(gateway, get_notes={"tag": wallet.address.mailbox()})
            if word(listed) != "notes" or not listed.notes.notes:
                return
            page = proved_page(wallet.genesis, listed.notes)
            consumes = {page.notes[0].position: note}
            claim = payment(wallet, self.tip, life_s, page, pays=[], consumes=consumes)
            child = payment(wallet, self.tip, life_s)
            both = self.send(claim, "claim", 1, gateway), self.send(child, "on claim", 6, gateway)
            await asyncio.gather(*both)
        elif draw < 0.15:
            state, first = wallet.state, payment(wallet, self.tip, life_s)
            wallet.state = state
            second = payment(wallet, self.tip, life_s)
            task = asyncio.create_task(self.send(first, "race"))
            await asyncio.sleep(self.random.choice([0, 0.05, 0.2, 1, 5, 15]))
            await asyncio.gather(task, self.send(second, "race"))
        elif draw < 0.35:
            for _ in range(self.random.randint(2, 5)):
                sent = await self.send(payment(wallet, self.tip, life_s), "chain")
                if not (sent.was_told("accepted") or sent.was_told("committed")):
                    break
        else:
            await self.send(payment(wallet, self.tip, life_s), "single")

    async def surge(self, rate: float, seconds: float, life_s: float) -> None:
        began, phones = time.monotonic(), []
        for turn in range(int(rate * seconds)):
            await asyncio.sleep(max(0, began + turn / rate - time.monotonic()))
            phones.append(asyncio.create_task(self.phone(self.wallets.pop(), life_s)))
        await asyncio.gather(*phones)

    async def ending(self, sent: Sent) -> None:
        while sent.end not in ("committed", "never"):
            asked = {"intent": sent.made.intent.encode()}
            sent.end = word(await self.call(self.gateway(), get_outcome=asked))
            await asyncio.sleep(0 if sent.end in ("committed", "never") else 1)

    async def judge(self) -> None:
        self.names = [it for it in self.names if it in self.net.running]
        for start in range(0, len(self.record), 100):
            await asyncio.gather(*map(self.ending, self.record[start : start + 100]))
        accepted = [it for it in self.record if it.was_told("accepted")]
        lost = [it for it in accepted if it.end != "committed"]
        won = {it.made.intent.account for it in self.record if it.end == "committed"}
        say("lost", Counter((it.kind, it.made.intent.account in won) for it in lost))
        ends = ("committed", "never")
        wrong = [it for it in self.record if any(it.was_told(e) and it.end != e for e in ends)]
        bad = sorted(lost + wrong, key=lambda it: it.kind == "race")
        for it in bad[:5] + bad[5 :: max(1, len(bad) // 8)]:
            name = it.made.intent.account.hex()[:8], it.made.intent.nonce
            say("BAD", it.kind, name, round(it.at - BEGAN, 1), it.heard, it.end)
        say("by 10 s", sorted(Counter(int(it.heard[-1][0]) // 10 for it in accepted).items()))
        alarms = {it: self.net.status(it).get("alarm") for it in self.net.running}
        say("alarms", {node: alarm for node, alarm in alarms.items() if alarm})
        say("ended", [it for it, child in self.net.running.items() if child.poll() is not None])
        audit = await run(self.net.attempt, "audit")
        say("audit", audit.returncode, audit.stdout[-500:], audit.stderr[-300:])
        counts = f"sent {len(self.record)} accepted {len(accepted)}"
        kinds = dict(Counter(it.kind for it in accepted))
        say(f"RESULT {counts} lost {len(lost)} wrong {len(wrong)} audit {audit.returncode}", kinds)


def main(case: Callable[[Network], Awaitable[None]]) -> None:
    async def whole() -> None:
        net = Network(Path(tempfile.mkdtemp()))
        try:
            async with net.cleanup, asyncio.timeout(600):
                await case(net)
        finally:
            if keep := os.environ.get("LOGS"):
                os.makedirs(keep, exist_ok=True)
                for log in net.scratch.glob("*.log"):
                    shutil.copy(log, keep)
            shutil.rmtree(net.scratch)

    asyncio.run(whole())
