"""Every check flags a real record that has been doctored to break its promise."""

import copy
import os
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, replace
from typing import Any

import pytest
from conftest import ShortRun
from tally.v1 import public_pb2 as api

from checks.answers import Decoded
from checks.findings import Check, Findings
from checks.replay import Chain, Committed, replay
from checks.verdict import check_record
from protocol.encoding import decode, uint
from protocol.headers import Receipt, SignedHeader
from protocol.proofs import BATCH, DIRECTIVE, REVOKE, Batch, decode_entry
from protocol.transactions import Statement, Witness, transaction_id
from record import UNCERTIFIED, Attempt, Record, Setting, read_blocks, read_funded

UNKNOWN_KEY = bytes(32)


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

    def change_header(self, **fields: Any) -> None:
        signed = decode(SignedHeader.read, self.blocks[-1].header)
        header = signed.header._replace(**fields)
        self.blocks[-1].header = replace(signed, header=header).encode()

    def commit(self, statement: Statement) -> None:
        """Adds a batch to the last block, with its one statement marked as accepted."""
        encoded = statement.encode()
        preamble = BATCH + b"\1" + UNKNOWN_KEY + uint(1, 2) + UNKNOWN_KEY + uint(1, 2)
        entry = preamble + uint(0, 2) + uint(len(encoded), 4) + encoded + bytes(161)
        self.blocks[-1].entries.add(entry=entry, accepted=b"\1")

    def last_claim(self) -> Committed:
        return [done for done in self.chain.committed.values() if done.statement.nullifiers][-1]

    def next_statement(self, age: int = 1) -> Statement:
        """One that the last block may hold, if its reference is at most 60 blocks older."""
        last = self.chain.accounts[self.last_claim().statement.account][-1].statement
        reference = len(self.blocks) - 1 - age
        return last._replace(
            nonce=last.nonce + 1,
            old_commitment=last.new_commitment,
            reference_height=reference,
            reference_hash=self.chain.hashes[reference],
            lifetime=60,
            minted=0,
            nullifiers=[],
        )

    def committed_attempts(self) -> list[Attempt]:
        network = self.setting.genesis.network
        built = {transaction_id(network, each.statement): each for each in self.record.attempts}
        return [built[transaction] for transaction in self.chain.committed]


Doctor = Callable[[Run], None]
DOCTORS: list[tuple[Check, Doctor]] = []


def flagged_as(check: Check) -> Callable[[Doctor], None]:
    return lambda doctor: DOCTORS.append((check, doctor))


def committed(each: Decoded) -> bool:
    return each.reply.outcome.HasField("committed")


def expired(each: Decoded) -> bool:
    return each.reply.outcome.never.reason == api.Never.EXPIRED


@flagged_as(Check.BLOCK_PROOF)
def a_minority_attests_a_block(run: Run) -> None:
    signed = decode(SignedHeader.read, run.blocks[5].header)
    run.blocks[5].header = replace(signed, attestations=signed.attestations[:1]).encode()


@flagged_as(Check.RECEIPT)
def a_receipted_transaction_reverts(run: Run) -> None:
    del run.blocks[run.last_claim().height].entries[:]


@flagged_as(Check.RECEIPT)
def a_receipt_has_a_false_path(run: Run) -> None:
    with run.answer(committed) as each:
        receipt = decode(Receipt.read, each.reply.outcome.committed)
        each.reply.outcome.committed = replace(receipt, path=[*receipt.path, bytes(32)]).encode()


@flagged_as(Check.COPIES_AGREE)
def a_replica_holds_another_block(run: Run) -> None:
    run.record.copies[-1].digest = os.urandom(32)


@flagged_as(Check.SPENT_ONCE)
def a_note_is_spent_again(run: Run) -> None:
    run.commit(run.next_statement()._replace(nullifiers=run.last_claim().statement.nullifiers))


@flagged_as(Check.ACCOUNT_CHAIN)
def an_account_forks(run: Run) -> None:
    run.commit(run.next_statement()._replace(old_commitment=os.urandom(32)))


@flagged_as(Check.FIRST_WINS)
def a_sound_transaction_is_rejected(run: Run) -> None:
    run.commit(run.next_statement(age=60))
    run.blocks[-1].entries[-1].accepted = b"\0"


@flagged_as(Check.STATE_ROOTS)
def the_account_root_is_false(run: Run) -> None:
    run.change_header(account_root=run.chain.headers[0].account_root)


@flagged_as(Check.STATE_ROOTS)
def the_nullifier_root_is_false(run: Run) -> None:
    run.change_header(nullifier_root=run.chain.headers[run.last_claim().height - 1].nullifier_root)


@flagged_as(Check.HEADER_FIELDS)
def a_block_has_another_parent(run: Run) -> None:
    run.change_header(parent=run.chain.hashes[1])


@flagged_as(Check.HEADER_FIELDS)
def the_time_falls_by_only_a_minute(run: Run) -> None:
    run.change_header(time_ms=run.chain.headers[-2].time_ms - 60_000)


@flagged_as(Check.BLOCK_TIME)
def the_time_falls_though_the_clocks_are_right(run: Run) -> None:
    run.change_header(time_ms=run.chain.headers[-2].time_ms - 3_600_000)


@flagged_as(Check.BLOCK_TIME)
def blocks_stay_ahead_once_the_clocks_are_right_again(run: Run) -> None:
    start = run.record.exchanges[0].sent
    run.record.clocks[0].majority_wrong = [[start, start + 10]]
    run.record.clocks[0].unix_at_zero -= 3600


@flagged_as(Check.BLOCK_TIME)
def blocks_are_dated_two_minutes_ahead(run: Run) -> None:
    run.record.clocks[0].unix_at_zero -= 120


@flagged_as(Check.BLOCK_TIME)
def blocks_are_dated_two_minutes_behind(run: Run) -> None:
    run.record.clocks[0].unix_at_zero += 120


@flagged_as(Check.ONE_HISTORY)
def a_block_that_was_read_is_replaced(run: Run) -> None:
    with run.answer(lambda each: each.asked == "get_account" and each.height) as each:
        del run.blocks[each.reply.account.height + 1 :]
    run.change_header(time_ms=1 << 60)


@flagged_as(Check.NEVER_BACKWARD)
def a_read_moves_backward(run: Run) -> None:
    with run.answer(lambda each: each.answered == "account") as each:
        each.call.get_account.min_height = each.reply.account.height + 1


@flagged_as(Check.READ_IS_TRUE)
def an_account_is_shown_as_absent(run: Run) -> None:
    with run.answer(lambda each: each.answered == "account") as each:
        each.reply.account.proof = uint(0, 4) + b"\0"


@flagged_as(Check.TRANSACTION_ONCE)
def a_transaction_commits_again(run: Run) -> None:
    run.commit(run.last_claim().statement)


@flagged_as(Check.PAYMENT_ONCE)
def two_attempts_at_a_payment_commit(run: Run) -> None:
    *_, first, second = run.committed_attempts()
    second.payment = first.payment


@flagged_as(Check.FIRST_RECEIPT)
def a_resubmission_gets_a_conflict(run: Run) -> None:
    with run.answer(committed) as each:
        each.reply.outcome.never.reason = api.Never.NONCE_TAKEN


@flagged_as(Check.NOT_LATE)
def reference_plus_61_commits(run: Run) -> None:
    run.commit(run.next_statement(age=61))


@flagged_as(Check.BLOCK_PACE)
def blocks_come_four_times_as_fast(run: Run) -> None:
    for exchange in run.record.exchanges:
        exchange.sent, exchange.ended = exchange.sent / 4, exchange.ended / 4


@flagged_as(Check.REFUSAL_FORM)
def overload_has_no_retry_signal(run: Run) -> None:
    with run.answer(lambda each: committed(each) and not each.exchange.status) as each:
        each.reply.refusal.cause = api.Refusal.OVERLOADED


@flagged_as(Check.TICKET_TIME)
def a_payer_is_sent_away_as_long_as_a_claimant(run: Run) -> None:
    def paid(each: Decoded) -> object:
        return committed(each) and Statement.decode(each.statement).outputs

    with run.answer(paid) as each:
        each.reply.refusal.cause = api.Refusal.POOL_FULL
        each.reply.refusal.ticket, each.reply.refusal.retry_after_ms = b"ticket", 60_000


@flagged_as(Check.STRANGER_REFUSED)
def a_replica_answers_a_caller_with_no_certificate(run: Run) -> None:
    with run.answer(lambda each: each.exchange.server.endswith(UNCERTIFIED)) as each:
        each.reply.header.header = run.blocks[0].header


@flagged_as(Check.ENTRY_PROOF)
def a_batch_has_a_false_signature(run: Run) -> None:
    served = run.blocks[run.last_claim().height].entries[0]
    served.entry = served.entry[:-64] + bytes(64)


@flagged_as(Check.LEDGER_RULES)
def a_revoked_gateway_commits(run: Run) -> None:
    entries = [served.entry for block in run.blocks for served in block.entries]
    batch = decode_entry(run.setting.genesis, entries[0])
    assert isinstance(batch, Batch)
    run.blocks[1].entries.insert(
        0, api.BlockEntry(entry=DIRECTIVE + REVOKE + batch.gateway + bytes(64))
    )


@flagged_as(Check.NO_FORGERY)
def a_forgery_commits(run: Run) -> None:
    run.commit(
        Statement.decode(next(each for each in run.record.attempts if each.forgery).statement)
    )


@flagged_as(Check.HONEST_NOT_REFUSED)
def a_forged_copy_shadows_the_honest_one(run: Run) -> None:
    with run.answer(lambda each: each.asked == "submit" and each.exchange.honest) as each:
        each.reply.refusal.cause = api.Refusal.BAD_PROOF
        each.exchange.status = "INVALID_ARGUMENT"


@flagged_as(Check.FRESH)
def an_old_disk_answers_before_it_catches_up(run: Run) -> None:
    with run.answer(lambda each: each.answered == "header") as each:
        each.exchange.sent = each.exchange.ended = run.record.exchanges[-1].ended


@flagged_as(Check.EVERY_REPLICA_WHOLE)
def a_replica_never_gets_a_block_back(run: Run) -> None:
    run.record.copies.pop()


@flagged_as(Check.NEVER_IS_TRUE)
def never_is_taken_back(run: Run) -> None:
    with run.answer(expired) as each:
        run.commit(Statement.decode(each.statement))


@flagged_as(Check.NEVER_IS_TRUE)
def expired_is_said_a_block_too_soon(run: Run) -> None:
    with run.answer(expired) as each:
        each.reply.outcome.height = Statement.decode(each.statement).expiry() - 1


@flagged_as(Check.PENDING_IS_TRUE)
def an_expired_transaction_stays_pending(run: Run) -> None:
    with run.answer(expired) as each:
        each.reply.outcome.pending.SetInParent()


@flagged_as(Check.ALL_END)
def a_payment_is_never_answered(run: Run) -> None:
    statement = run.committed_attempts()[-1].statement
    for exchange in run.record.exchanges:
        if statement in exchange.call:
            exchange.reply = b""


@flagged_as(Check.MAILBOX_WHOLE)
def a_page_leaves_its_notes_out(run: Run) -> None:
    with run.answer(lambda each: each.asked == "get_notes" and each.reply.notes.notes) as each:
        del each.reply.notes.notes[:], each.reply.notes.blocks[:]


@flagged_as(Check.ALL_CLAIMED)
def a_note_is_never_claimed(run: Run) -> None:
    del run.blocks[run.last_claim().height :]


@flagged_as(Check.VALUE)
def a_balance_grows_by_itself(run: Run) -> None:
    attempt = run.committed_attempts()[-1]
    witness = decode(Witness.read, attempt.witness)
    richer = witness.new._replace(balance=witness.new.balance + 1)
    attempt.witness = replace(witness, new=richer).encode()


@flagged_as(Check.VALUE)
def the_supply_grows_by_itself(run: Run) -> None:
    run.change_header(supply=run.chain.headers[-1].supply + 1)


@pytest.fixture(scope="module")
def original(short_run: ShortRun) -> Run:
    folder = short_run.record
    setting, funded, blocks = Setting.load(folder), read_funded(folder), list(read_blocks(folder))
    chain = replay(setting, funded, blocks, Findings())
    return Run(setting, funded, blocks, Record.load(folder), chain)


@pytest.mark.parametrize(("check", "doctor"), DOCTORS, ids=[each.__name__ for _, each in DOCTORS])
def test_a_doctored_record_is_flagged(original: Run, check: Check, doctor: Doctor) -> None:
    run = replace(
        original, blocks=copy.deepcopy(original.blocks), record=copy.deepcopy(original.record)
    )
    doctor(run)
    findings, chain = Findings(), run.chain
    if run.blocks != original.blocks:
        chain = replay(run.setting, run.funded, run.blocks, findings)
    if check not in findings.counts:
        check_record(run.setting.genesis, chain, run.record, findings)
    assert check in findings.counts


def test_every_check_has_a_doctored_record() -> None:
    assert {check for check, _ in DOCTORS} == set(Check)
