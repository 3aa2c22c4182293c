"""Changes to what the client saw, each of which breaks a promise."""

import os
from dataclasses import replace

from doctoring import Run, committed, expired, flagged_as
from tally.v1 import public_pb2 as api

from checks.decoded import Decoded
from checks.findings import Check
from checks.timing import first_seen
from protocol.encoding import decode, uint
from protocol.headers import Receipt
from protocol.transactions import MAX_LIFETIME, Intent
from record import REPLAYED, UNCERTIFIED, WITH_A_PASS, Fault, Stray


def paid_by_own_proof(each: Decoded) -> object:
    return committed(each) and each.call.submit.reference and not each.exchange.status


@flagged_as(Check.RECEIPT)
def a_receipt_has_a_false_path(run: Run) -> None:
    with run.answer(committed) as each:
        receipt = decode(Receipt.read, each.reply.outcome.committed)
        each.reply.outcome.committed = replace(receipt, path=[*receipt.path, bytes(32)]).encode()


@flagged_as(Check.COPIES_AGREE)
def a_replica_holds_another_block(run: Run) -> None:
    run.record.copies[-1].digest = os.urandom(32)


@flagged_as(Check.BLOCK_TIME)
def blocks_stay_ahead_once_the_clocks_are_right_again(run: Run) -> None:
    start = run.record.exchanges[0].sent + run.record.clocks[0].unix_at_zero - 3600
    run.record.faults = [Fault(start, start + 10, [*run.setting.nodes], "clock")]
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


@flagged_as(Check.FIRST_RECEIPT)
def a_resubmission_gets_a_conflict(run: Run) -> None:
    with run.answer(committed) as each:
        each.reply.outcome.never.reason = api.Never.NONCE_TAKEN


@flagged_as(Check.BLOCK_PACE)
def blocks_come_four_times_as_fast(run: Run) -> None:
    for exchange in run.record.exchanges:
        exchange.sent, exchange.ended = exchange.sent / 4, exchange.ended / 4


@flagged_as(Check.REFUSAL_FORM)
def overload_has_no_retry_signal(run: Run) -> None:
    with run.answer(lambda each: committed(each) and not each.exchange.status) as each:
        each.reply.refusal.cause = api.Refusal.OVERLOADED


@flagged_as(Check.CHAIN_CLOCK)
def the_chain_clock_misses_an_outage(run: Run) -> None:
    outage = run.record.exchanges[-1].ended - 20
    for exchange in run.record.exchanges:
        exchange.sent += 10 * (exchange.sent > outage)
        exchange.ended += 10 * (exchange.ended > outage)


@flagged_as(Check.STALE_IS_TRUE)
def a_fresh_reference_is_called_stale(run: Run) -> None:
    with run.answer(paid_by_own_proof) as each:
        height = int.from_bytes(each.call.submit.reference[:8], "little")
        each.reply.refusal.cause = api.Refusal.STALE_REFERENCE
        each.reply.refusal.tip = run.blocks[height + 1].header


@flagged_as(Check.HISTORY)
def a_history_leaves_a_transaction_out(run: Run) -> None:
    with run.answer(lambda each: len(each.reply.transactions.transactions) > 1) as each:
        del each.reply.transactions.transactions[-1]


@flagged_as(Check.HISTORY)
def a_history_ends_too_soon(run: Run) -> None:
    def goes_on(each: Decoded) -> object:
        page = each.reply.transactions
        return page.transactions and page.earlier_block

    with run.answer(goes_on) as each:
        each.reply.transactions.ClearField("earlier_block")


@flagged_as(Check.REPLAY_UNANSWERED)
def a_replayed_datagram_is_answered(run: Run) -> None:
    with run.answer(lambda each: committed(each) and each.exchange.way == "datagram") as each:
        later = run.record.exchanges[-1].ended + 1
    run.record.exchanges.append(replace(each.exchange, sent=later, ended=later, way=REPLAYED))


@flagged_as(Check.AMPLIFICATION)
def a_datagram_draws_a_byte_too_many(run: Run) -> None:
    sizes = run.record.traffic[0].sizes
    sizes.append(-1 - sum(3 * size if size > 0 else size for size in sizes))


@flagged_as(Check.ACCEPTED_IS_TRUE)
def a_strangers_job_is_accepted(run: Run) -> None:
    jobs = run.built("stranger's job")
    with run.answer(lambda each: each.asked == "prove" and each.intent in jobs) as each:
        each.reply.outcome.accepted.SetInParent()


@flagged_as(Check.ACCEPTED_IS_TRUE)
def a_submission_is_called_accepted(run: Run) -> None:
    with run.answer(lambda each: each.asked == "submit" and expired(each)) as each:
        each.reply.outcome.accepted.SetInParent()


@flagged_as(Check.REFUSAL_FORM)
def a_gateway_never_sends_a_header_to_prove_against(run: Run) -> None:
    for each in map(Decoded.of, run.record.exchanges):
        if each.asked == "submit" and each.reply.refusal.cause == api.Refusal.STALE_REFERENCE:
            reference = int.from_bytes(each.call.submit.reference[:8], "little")
            each.call.submit.min_height = reference + MAX_LIFETIME
            each.reply.refusal.ClearField("tip")
            each.exchange.call = each.call.SerializeToString()
            each.exchange.reply = each.reply.SerializeToString()


@flagged_as(Check.REFUSAL_FORM)
def a_refusal_comes_without_its_trailer(run: Run) -> None:
    with run.answer(lambda each: committed(each) and each.exchange.status) as each:
        each.reply.Clear()
        each.exchange.status = "RESOURCE_EXHAUSTED"


@flagged_as(Check.FIRST_RECEIPT)
def a_late_resubmission_is_called_stale(run: Run) -> None:
    with run.answer(paid_by_own_proof) as each:
        each.reply.refusal.cause = api.Refusal.STALE_REFERENCE
        each.reply.refusal.tip = run.blocks[-1].header


@flagged_as(Check.HONEST_NOT_REFUSED)
def a_gateway_calls_a_sound_payment_malformed(run: Run) -> None:
    with run.answer(paid_by_own_proof) as each:
        each.reply.refusal.cause = api.Refusal.MALFORMED


@flagged_as(Check.REPLY_ID)
def a_datagram_is_answered_under_another_id(run: Run) -> None:
    with run.answer(lambda each: committed(each) and each.exchange.way == "TLS session") as each:
        each.exchange.way, each.reply.id = "datagram", each.call.id + 1


@flagged_as(Check.REPLY_ID)
def a_reply_names_no_call(run: Run) -> None:
    run.record.strays.append(Stray("gateway-0", "call 0 of a session"))


@flagged_as(Check.FRESH)
def a_replica_answers_from_two_seconds_ago(run: Run) -> None:
    def of_a_replica(each: Decoded) -> object:
        return each.answered == "header" and each.exchange.server.startswith("replica")

    seen = first_seen([*map(Decoded.of, run.record.exchanges)], len(run.blocks))
    with run.answer(of_a_replica) as each:
        each.exchange.sent = each.exchange.ended = seen[each.reply.header.height + 1] + 2


@flagged_as(Check.STRANGER_REFUSED)
def a_replica_answers_a_caller_with_no_certificate(run: Run) -> None:
    with run.answer(lambda each: each.exchange.server.endswith(UNCERTIFIED)) as each:
        each.reply.header.header = run.blocks[0].header


@flagged_as(Check.NO_FORGERY)
def a_forgery_commits(run: Run) -> None:
    run.commit(Intent.decode(next(each for each in run.record.attempts if each.forgery).intent))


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
        run.commit(Intent.decode(each.intent))


@flagged_as(Check.NEVER_IS_TRUE)
def expired_is_said_a_block_too_soon(run: Run) -> None:
    with run.answer(expired) as each:
        deadline = Intent.decode(each.intent).deadline
        each.reply.outcome.height = (
            sum(block.clock_ms < deadline for block in run.chain.headers) - 1
        )


@flagged_as(Check.PENDING_IS_TRUE)
def an_expired_transaction_stays_pending(run: Run) -> None:
    with run.answer(expired) as each:
        each.reply.outcome.pending.SetInParent()


@flagged_as(Check.ALL_END)
def a_payment_is_never_answered(run: Run) -> None:
    intent = run.committed_attempts()[-1].intent
    for exchange in run.record.exchanges:
        if intent in exchange.call:
            exchange.reply = b""


@flagged_as(Check.MAILBOX_WHOLE)
def a_page_leaves_its_notes_out(run: Run) -> None:
    with run.answer(lambda each: each.asked == "get_notes" and each.reply.notes.notes) as each:
        del each.reply.notes.notes[:], each.reply.notes.blocks[:]


@flagged_as(Check.MAILBOX_WHOLE)
def a_list_of_positions_leaves_one_out(run: Run) -> None:
    with run.answer(lambda each: each.reply.note_positions.positions) as each:
        del each.reply.note_positions.positions[0]


@flagged_as(Check.MAILBOX_WHOLE)
def a_list_of_positions_ends_early_and_does_not_say_so(run: Run) -> None:
    with run.answer(lambda each: each.reply.note_positions.positions) as each:
        answer = each.reply.note_positions
        answer.next_position, answer.more = answer.positions.pop(), False


@flagged_as(Check.PASS_HOLDS)
def a_job_with_its_owners_pass_is_pushed_out(run: Run) -> None:
    shown = run.built(WITH_A_PASS)
    with run.answer(
        lambda each: each.intent in shown and getattr(getattr(each.call, each.asked), "pass", b"")
    ) as each:
        each.reply.refusal.cause = api.Refusal.RATE_LIMITED
        each.reply.refusal.retry_after_ms = 100
