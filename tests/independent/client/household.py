"""A few wallets that pay each other, and see each payment through to a final answer."""

import asyncio
import os
import time

from tally.v1 import public_pb2 as api

from client.caller import Caller
from client.servers import Gateway
from client.wallet import Plan, Transaction, Wallet, build
from protocol.encoding import decode
from protocol.headers import Receipt, Reference
from protocol.pages import Page, proved_page
from protocol.proofs import Prover
from protocol.transactions import AccountState, Address, Note, transaction_id
from record import ACCEPTED_ALONE_SECONDS, FAR_BACK, FAR_BACK_MS, Attempt

MOST_OPEN_ATTEMPTS = 3
UNANSWERED_ALONE_SECONDS = 6
LONG_PATIENCE_MS = 3 * ACCEPTED_ALONE_SECONDS * 1000
"""So that no job meets its deadline while it is left alone."""


def own_proof(transaction: Transaction, reference: Reference, by: Prover | None = None) -> bytes:
    """In version 1 the intent holds its reference, and the proof binds the intent's id."""
    wallet, name = transaction.plan.wallet, transaction.id
    bound = name if transaction.intent.reference else transaction_id(name, reference)
    return (by or wallet.device).prove(bound, timer=wallet.genesis.allow_timer_proofs)


def submission(transaction: Transaction, reference: Reference, proof: bytes = b"") -> api.Call:
    request = api.SubmitRequest(
        intent=transaction.intent.encode(),
        proof=proof or own_proof(transaction, reference),
        reference=b"" if transaction.intent.reference else reference.encode(),
    )
    return api.Call(submit=request)


def pool_job(transaction: Transaction, ticket: bytes = b"") -> api.Call:
    witness = transaction.witness
    request = api.ProveRequest(
        intent=transaction.intent.encode(),
        sealed_witness=witness.sealed_to(
            transaction.plan.wallet.genesis.charter.pool, transaction.id
        ),
        ticket=ticket,
        anchor_height=witness.anchor.height if witness.anchor else None,
    )
    return api.Call(prove=request)


def status_poll(transaction: Transaction, wait_ms: int = 0) -> api.Call:
    request = api.GetOutcomeRequest(intent=transaction.intent.encode(), wait_ms=wait_ms)
    return api.Call(get_outcome=request)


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
        for mailbox in wallet.next_positions:
            limit, more = self.rng.choice([0, 1, 3]), True
            while more:
                request = api.GetNotesRequest(
                    tag=mailbox,
                    from_position=wallet.next_positions[mailbox],
                    limit=limit,
                    wait_ms=self.rng.choice([0, 0, 300]),
                )
                answer = (await self.caller.insist(api.Call(get_notes=request))).notes
                page = proved_page(self.genesis, answer)
                for found in page.notes:
                    note = Note.unseal(wallet.account, wallet.sealing, found.output)
                    wallet.unclaimed[found.position], wallet.found_in[found.position] = note, page
                wallet.next_positions[mailbox], more = answer.next_position, answer.more

    async def build(self, plan: Plan, state: AccountState | None = None) -> Transaction:
        if plan.consumes:
            request = api.GetNotePathsRequest(positions=plan.consumes)
            reply = await self.caller.insist(api.Call(get_note_paths=request))
            page = proved_page(self.genesis, reply.notes)
        else:
            page = Page(await self.caller.header(), [], [])
        return build(plan, state or plan.wallet.state, page.tip, page)

    async def reference(self) -> Reference:
        return (await self.caller.header()).reference()

    def save(
        self, transaction: Transaction, forgery: str = "", *, fools_gateway: bool = False
    ) -> Transaction:
        plan, intent = transaction.plan, transaction.intent.encode()
        witness = transaction.witness.encode()
        self.caller.recorder.add(
            Attempt(intent, witness, plan.key, plan.scenario, forgery, fools_gateway)
        )
        if transaction.intent.network_prefix == self.genesis.network[:4]:
            self.undecided[transaction.id] = transaction
        if not forgery:
            self.honest.append(transaction)
        return transaction

    async def send(self, transaction: Transaction, ticket: bytes = b"") -> api.Reply:
        """By the pool or the device's own proof. Sometimes it hangs up before any answer."""
        if self.rng.random() < 0.6:
            call = pool_job(transaction, ticket)
        else:
            call = submission(transaction, await self.reference())
        seconds = self.rng.uniform(0.01, 0.5) if self.rng.random() < 0.1 else 4
        return await self.caller.ask(call, seconds=seconds)

    async def leave_alone(
        self, transaction: Transaction, gateway: Gateway, hang_up_after: float
    ) -> api.Reply:
        """Sends the job once, and then only asks what has become of it."""
        sent = time.monotonic()
        reply = await self.caller.ask(pool_job(transaction), gateway, seconds=hang_up_after)
        if reply.outcome.accepted.expected_wait_ms >= FAR_BACK_MS:
            (self.caller.recorder.folder / (FAR_BACK + gateway.name)).touch()
        until = time.monotonic() + (0 if reply.HasField("refusal") else UNANSWERED_ALONE_SECONDS)
        while not is_final(reply) and time.monotonic() < until:
            if reply.outcome.HasField("accepted"):
                until = sent + ACCEPTED_ALONE_SECONDS + 1
            await asyncio.sleep(0.1)
            # A poll at another gateway could be what makes it take the job up.
            quiet = self.rng.choice([gateway, *self.caller.network.replicas])
            reply = await self.caller.ask(status_poll(transaction), quiet, seconds=1)
        return reply

    async def settle(
        self, first: Transaction, reply: api.Reply | None = None, *, rebuild: bool = True
    ) -> bool:
        """Resends, polls and rebuilds on the same state until one commits or none ever can."""
        attempts, ticket, conflict = [first], b"", False
        if reply is None:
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
                reply = await self.caller.ask(status_poll(attempts[-1], self.rng.choice([0, 1000])))
            else:
                reply = await self.send(attempts[-1], ticket)

    def _adopt(self, transaction: Transaction) -> None:
        transaction.plan.wallet.state = transaction.witness.new
        for wallet in self.wallets:
            for position in transaction.plan.consumes.keys() & wallet.unclaimed.keys():
                wallet.spent[position] = wallet.unclaimed.pop(position)
                del wallet.found_in[position]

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
