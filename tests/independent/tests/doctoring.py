"""A real record, and the means to change it."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, replace
from typing import Any

from tally.v1 import public_pb2 as api

from checks.decoded import Decoded
from checks.findings import Check
from checks.replay import Chain, Committed
from protocol.encoding import decode, uint
from protocol.headers import SignedHeader
from protocol.proofs import BATCH, DIRECTIVE
from protocol.transactions import Intent, intent_id
from record import Attempt, Fault, Record, Setting


@dataclass
class Run:
    setting: Setting
    funded: bytes
    blocks: list[api.GetBlockResponse]
    record: Record
    chain: Chain
    """As replayed before any doctoring."""

    @contextmanager
    def answer(self, wanted: Callable[[Decoded], object]) -> Iterator[Decoded]:
        each = next(filter(wanted, map(Decoded.of, self.record.exchanges)))
        yield each
        each.exchange.call = each.call.SerializeToString()
        each.exchange.reply = each.reply.SerializeToString()

    def add_fault(self, start: float, end: float, node: str, effect: str = "unwell") -> None:
        zero = self.record.clocks[0].unix_at_zero
        self.record.faults.append(Fault(start + zero, end + zero, [node], effect))

    def change_header(self, block: int = -1, **fields: Any) -> None:
        signed = decode(SignedHeader.read, self.blocks[block].header)
        header = signed.header._replace(**fields)
        self.blocks[block].header = replace(signed, header=header).encode()

    def commit(self, intent: Intent, age: int = 1) -> None:
        """Adds an accepted transaction to the last block, on a reference `age` blocks older."""
        encoded, one = intent.encode(), uint(1, 2)
        reference = self.chain.headers[-1 - age].reference().encode()
        entries = (each.entry for block in reversed(self.blocks) for each in block.entries)
        registered = next(each for each in entries if each.startswith(BATCH))[2:34]
        preamble = BATCH + b"\2" + registered + one + registered + one + reference + one
        entry = preamble + bytes(4) + uint(len(encoded), 4) + encoded + bytes(161)
        self.blocks[-1].entries.add(entry=entry, accepted=b"\1")

    def direct(self, height: int, directive: bytes) -> None:
        self.blocks[height].entries.insert(
            0, api.BlockEntry(entry=DIRECTIVE + directive + bytes(64))
        )

    def built(self, scenario: str) -> set[bytes]:
        return {each.intent for each in self.record.attempts if each.scenario == scenario}

    def last_claim(self) -> Committed:
        return [done for done in self.chain.committed.values() if done.intent.nullifiers][-1]

    def next_intent(self) -> Intent:
        """One that the last block may just hold."""
        last = self.chain.accounts[self.last_claim().intent.account][-1].intent
        return last._replace(
            nonce=last.nonce + 1,
            old_commitment=last.new_commitment,
            deadline=self.chain.headers[-1].clock_ms,
            minted=0,
            nullifiers=[],
        )

    def committed_attempts(self) -> list[Attempt]:
        network = self.setting.genesis.network
        built = {intent_id(network, each.intent): each for each in self.record.attempts}
        return [built[transaction] for transaction in self.chain.committed]


Doctor = Callable[[Run], None]
DOCTORS: list[tuple[Check, Doctor]] = []


def flagged_as(check: Check) -> Callable[[Doctor], None]:
    return lambda doctor: DOCTORS.append((check, doctor))


def committed(each: Decoded) -> bool:
    return each.reply.outcome.HasField("committed")


def expired(each: Decoded) -> bool:
    return each.reply.outcome.never.reason == api.Never.EXPIRED and each.intent[:1] == b"\2"
