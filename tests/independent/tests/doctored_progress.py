"""Changes that make something happen late or never. They use the run's calm beginning."""

from dataclasses import replace

from doctoring import Run, committed, flagged_as
from tally.v1 import public_pb2 as api

from checks.decoded import Decoded
from checks.findings import Check
from checks.progress import calls_by_wallet
from record import LEFT_ALONE, PHONE, PULSE, Exchange


def accepted(run: Run) -> bytes:
    outcome = api.OutcomeResponse(accepted=api.Accepted(), tip=run.blocks[0].header)
    return api.Reply(outcome=outcome).SerializeToString()


def first_wallet(run: Run, scenario: str) -> list[Exchange]:
    exchanges = [*map(Decoded.of, run.record.exchanges)]
    return [each.exchange for each in calls_by_wallet(scenario, run.record.attempts, exchanges)[0]]


def hold(run: Run, scenario: str, seconds: float) -> tuple[float, float, str]:
    """One wallet's answers are held back, while the others are paid. Says when and where."""
    calls = first_wallet(run, scenario)
    start = calls[0].sent
    for each in calls:
        each.ended = max(each.ended, start + seconds)
    run.record.exchanges.sort(key=lambda each: each.ended)
    return start, start + seconds, calls[0].server


@flagged_as(Check.PAYMENTS_GO_ON)
def receipts_stop_for_six_seconds(run: Run) -> None:
    hold(run, PHONE, 6)


@flagged_as(Check.PAYMENTS_GO_ON)
def a_slow_gateway_holds_its_phone_for_twelve_seconds(run: Run) -> None:
    run.add_fault(*hold(run, PHONE, 12))


@flagged_as(Check.GATEWAY_SERVES)
def a_gateway_with_no_fault_holds_its_wallet_for_twelve_seconds(run: Run) -> None:
    hold(run, PULSE, 12)


@flagged_as(Check.GATEWAY_SERVES)
def a_gateway_with_no_fault_sends_wallets_away_for_half_a_minute(run: Run) -> None:
    first = first_wallet(run, PULSE)[0]
    refusal = api.Refusal(cause=api.Refusal.UNAVAILABLE)
    reply = api.Reply(id=Decoded.of(first).call.id, refusal=refusal).SerializeToString()
    for at in (first.sent - ago for ago in range(1, 30)):
        run.record.exchanges.insert(0, replace(first, sent=at, ended=at, reply=reply, status=""))


def accept_and_drop(run: Run) -> tuple[float, float, str]:
    """A job's own call hears `accepted`, 12 s before it commits."""
    left = run.built(LEFT_ALONE)
    job = next(
        each
        for each in map(Decoded.of, run.record.exchanges)
        if each.intent in left and each.asked == "prove" and committed(each)
    )
    job.call.id = job.call.prove.min_height = 0
    at, server = job.exchange.sent - 12, job.exchange.server
    call = job.call.SerializeToString()
    run.record.exchanges.insert(
        0, Exchange(server, at, at, call, accepted(run), "OK", True, "unary")
    )
    return at + 1, at + 2, server


@flagged_as(Check.JOB_GOES_ON)
def a_job_whose_own_call_heard_accepted_is_dropped(run: Run) -> None:
    accept_and_drop(run)


@flagged_as(Check.JOB_GOES_ON)
def an_accepted_job_is_dropped_with_one_prover(run: Run) -> None:
    start, end, _ = accept_and_drop(run)
    run.add_fault(start, end, "prover-0", "restart")


@flagged_as(Check.ACCEPTED_OUTLIVES)
def an_accepted_job_dies_with_its_gateway(run: Run) -> None:
    run.add_fault(*accept_and_drop(run), "restart")


@flagged_as(Check.ACCEPTED_OUTLIVES)
def an_accepted_job_dies_with_a_zone_of_two_gateways(run: Run) -> None:
    start, end, gateway = accept_and_drop(run)
    run.setting.nodes |= {gateway: "lost", "gateway-9": "lost"}
    for node in gateway, "gateway-9":
        run.add_fault(start, end, node, "restart")


@flagged_as(Check.JOB_GOES_ON)
def a_job_is_dropped_after_a_poll_heard_accepted(run: Run) -> None:
    early = run.record.exchanges[0].sent - 6
    calls: dict[bytes, list[str | None]] = {intent: [] for intent in run.built(LEFT_ALONE)}
    for each in map(Decoded.of, run.record.exchanges):
        calls.get(each.intent, []).append(each.asked)
    # A job that was sent again before its first poll was not left alone.
    left = {intent for intent, asked in calls.items() if asked[:2] == ["prove", "get_outcome"]}
    with run.answer(lambda each: each.asked == "prove" and each.intent in left) as job:
        job.reply.Clear()
        job.exchange.ended = job.exchange.sent = early
    with run.answer(lambda each: each.intent == job.intent and each.asked == "get_outcome") as each:
        each.reply.ParseFromString(accepted(run))
        each.exchange.ended = each.exchange.sent = early


@flagged_as(Check.JOB_GOES_ON)
def jobs_end_with_their_calls(run: Run) -> None:
    for attempt in run.record.attempts:
        attempt.scenario = LEFT_ALONE
    early = run.record.exchanges[0].sent - 6
    for each in map(Decoded.of, run.record.exchanges):
        if each.asked == "prove":
            each.exchange.reply, each.exchange.sent, each.exchange.ended = b"", early, early


def tell_late(run: Run) -> tuple[float, float]:
    with run.answer(lambda each: each.call.get_notes.wait_ms and each.reply.notes.notes) as each:
        each.exchange.sent = run.record.exchanges[-1].ended + 10
        each.exchange.ended = each.exchange.sent + 6
    return each.exchange.sent, each.exchange.ended


@flagged_as(Check.SUBSCRIPTION)
def a_listener_is_told_late(run: Run) -> None:
    tell_late(run)


@flagged_as(Check.SUBSCRIPTION)
def a_listener_is_told_late_while_one_replica_is_down(run: Run) -> None:
    run.add_fault(*tell_late(run), "replica-0")


@flagged_as(Check.SUBSCRIPTION)
def a_gateway_holds_no_long_poll(run: Run) -> None:
    def empty(each: Decoded) -> object:
        page = each.reply.notes
        return each.call.get_notes.wait_ms and page.tip and not page.notes and not page.more

    with run.answer(empty) as each:
        each.exchange.sent = each.exchange.ended
