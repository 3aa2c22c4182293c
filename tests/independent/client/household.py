"""A few wallets that pay each other, and see each payment through to a final answer."""

import asyncio
import os

from tally.v1 import public_pb2 as api

from client.caller import Caller
from client.wallet import Plan, Transaction, Wallet, build
from protocol.encoding import decode
from protocol.headers import Receipt
from protocol.pages import Page, proved_page
from protocol.transactions import AccountState, Address, Note
from record import Attempt

MOST_OPEN_ATTEMPTS = 3


def submission(transaction: Transaction, proof: bytes) -> api.Call:
    return api.Call(submit=api.SubmitRequest(statement=transaction.statement.encode(), proof=proof))


def pool_job(transaction: Transaction, ticket: bytes = b"") -> api.Call:
    sealed = transaction.witness.sealed_to(transaction.plan.wallet.genesis.pool, transaction.id)
    statement = transaction.statement.encode()
    return api.Call(
        prove=api.ProveRequest(statement=statement, sealed_witness=sealed, ticket=ticket)
    )


def status_poll(transaction: Transaction) -> api.Call:
    return api.Call(get_outcome=api.GetOutcomeRequest(statement=transaction.statement.encode()))


def is_final(reply: api.Reply) -> bool:
    return reply.outcome.WhichOneof("outcome") in ("committed", "never")


class Household:
    def __init__(self, caller: Caller, wallets: list[Wallet]) -> None:
        self.caller = caller
        self.rng = caller.rng
        self.genesis = caller.network.genesis
        self.wallets = wallets
        self.honest: list[Transaction] = []
        self.undecided: dict[bytes, Transaction] = {}

    def note_for(self, payee: Wallet, amount: int = 0) -> tuple[Note, Address]:
        memo = self.rng.choice(["", "tea", "naïve café ☕", "x" * 140])
        sender = self.rng.choice([None, self.wallets[0].address])
        note = Note(payee.account, amount or self.rng.randint(1, 100), os.urandom(16), memo, sender)
        return note, payee.address

    async def read_mailbox(self, wallet: Wallet) -> None:
        limit, more = self.rng.choice([0, 1, 3]), True
        while more:
            request = api.GetNotesRequest(
                tag=wallet.address.tag,
                from_position=wallet.next_position,
                limit=limit,
                wait_ms=self.rng.choice([0, 0, 300]),
            )
            answer = (await self.caller.insist(api.Call(get_notes=request))).notes
            for found in proved_page(self.genesis, answer).notes:
                note = Note.unseal(wallet.account, wallet.sealing, found.output)
                wallet.unclaimed[found.position] = note
            wallet.next_position, more = answer.next_position, answer.more

    async def build(self, plan: Plan, state: AccountState | None = None) -> Transaction:
        if plan.consumes:
            request = api.GetNotePathsRequest(positions=plan.consumes)
            reply = await self.caller.insist(api.Call(get_note_paths=request))
            page = proved_page(self.genesis, reply.notes)
        else:
            page = Page(await self.caller.header(), [], [])
        return build(plan, state or plan.wallet.state, page)

    def save(self, transaction: Transaction, forgery: str = "") -> Transaction:
        plan, witness = transaction.plan, transaction.witness.encode()
        self.caller.recorder.add(
            Attempt(transaction.statement.encode(), witness, plan.key, plan.scenario, forgery)
        )
        if transaction.statement.network_prefix == self.genesis.network[:4]:
            self.undecided[transaction.id] = transaction
        if not forgery:
            self.honest.append(transaction)
        return transaction

    def own_proof(self, transaction: Transaction) -> bytes:
        timer = self.genesis.allow_timer_proofs
        return transaction.plan.wallet.device.prove(transaction.id, timer=timer)

    async def send(self, transaction: Transaction, ticket: bytes = b"") -> api.Reply:
        """By the pool or the device's own proof. Sometimes it hangs up before any answer."""
        if self.rng.random() < 0.6:
            call = pool_job(transaction, ticket)
        else:
            call = submission(transaction, self.own_proof(transaction))
        seconds = self.rng.uniform(0.01, 0.5) if self.rng.random() < 0.1 else 4
        return await self.caller.ask(call, seconds=seconds)

    async def settle(self, first: Transaction, *, rebuild: bool = True) -> bool:
        """Resends, polls and rebuilds on the same state until one commits or none ever can."""
        attempts, ticket, conflict = [first], b"", False
        reply = await self.send(first)
        while True:
            if is_final(reply):
                ended = attempts.pop()
                self.undecided.pop(ended.id, None)
                if reply.outcome.HasField("committed"):
                    decode(Receipt.read, reply.outcome.committed).check(self.genesis, ended.id)
                    self._adopt(ended)
                    return True
                conflict |= reply.outcome.never.reason != api.Never.EXPIRED
            else:
                ticket = reply.refusal.ticket or ticket
                await self.caller.back_off(reply)
            another = not attempts or self.rng.random() < 0.2
            if rebuild and not conflict and another and len(attempts) < MOST_OPEN_ATTEMPTS:
                attempts.append(self.save(await self.build(first.plan, first.witness.old)))
            elif not attempts:
                return False
            if self.rng.random() < 0.3:
                reply = await self.caller.ask(status_poll(attempts[-1]))
            else:
                reply = await self.send(attempts[-1], ticket)

    def _adopt(self, transaction: Transaction) -> None:
        transaction.plan.wallet.state = transaction.witness.new
        for wallet in self.wallets:
            for position in transaction.plan.consumes.keys() & wallet.unclaimed.keys():
                wallet.spent[position] = wallet.unclaimed.pop(position)

    async def carry_out(self, plan: Plan) -> bool:
        return await self.settle(self.save(await self.build(plan)))

    async def race(self, *plans: Plan) -> list[bool]:
        rivals = [self.save(await self.build(plan)) for plan in plans]
        return await asyncio.gather(*map(self.settle, rivals))

    async def claim_all(self, wallet: Wallet) -> None:
        await self.read_mailbox(wallet)
        if wallet.unclaimed:
            await self.carry_out(Plan(wallet, "claim", dict(wallet.unclaimed)))

    async def close(self) -> None:
        """Claims every note, and gets a final answer for every transaction that was ever built."""
        for wallet in self.wallets:
            await self.claim_all(wallet)
        for transaction in self.undecided.values():
            while not is_final(reply := await self.caller.ask(status_poll(transaction))):
                await self.caller.back_off(reply)
