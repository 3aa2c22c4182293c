"""Holds what the client meant to do against what the chain holds."""

from collections import Counter

from tally.v1 import public_pb2 as api

from checks.decoded import Decoded
from checks.findings import Check, Findings
from checks.holds import check_holds
from checks.replay import Chain
from protocol.encoding import decode
from protocol.headers import Genesis
from protocol.transactions import Witness, intent_id
from record import Attempt


def check_forgeries(
    genesis: Genesis,
    chain: Chain,
    built: dict[bytes, Attempt],
    exchanges: list[Decoded],
    findings: Findings,
) -> None:
    """Those that a gateway or the kernel can stop get no further."""
    plain = {name: each for name, each in built.items() if each.forgery and not each.fools_gateway}
    for name in plain.keys() & chain.rejected:
        findings.add(Check.STRANGER_ORDERED, f"{name.hex()}: {plain[name].forgery}")
    for each in exchanges:
        accepted = each.asked == "prove" and each.reply.outcome.HasField("accepted")
        if accepted and (attempt := plain.get(intent_id(genesis.network, each.intent))):
            findings.add(Check.ACCEPTED_IS_TRUE, f"{each}: {attempt.forgery}")


def check_overtakers(
    genesis: Genesis,
    chain: Chain,
    built: dict[bytes, Attempt],
    exchanges: list[Decoded],
    findings: Findings,
) -> None:
    """Only a payment that waited for the pool has a reservation, and so beats an earlier rival."""
    overtakers = chain.overtakers.keys() & built.keys()
    for each in exchanges if overtakers else []:
        has_waited = each.reply.outcome.HasField("accepted") or each.reply.refusal.is_queued
        if each.asked == "prove" and (has_waited or each.answered is None):
            name = intent_id(genesis.network, each.intent)
            # A call that had seen the rejection came too late to have caused it.
            if name in overtakers and each.call.prove.min_height < chain.overtakers[name][0]:
                overtakers.discard(name)
    for name in overtakers:
        findings.add(Check.FIRST_WINS, chain.overtakers[name][1])


def check_passes(exchanges: list[Decoded], findings: Findings) -> None:
    counts: Counter[str] = Counter()
    for each in exchanges:
        if getattr(getattr(each.call, each.asked), "pass", b""):
            limited = each.reply.refusal.cause == api.Refusal.RATE_LIMITED
            if not each.exchange.honest:
                counts["false_and_turned_away"] += limited
            else:
                counts["true"] += 1
                if limited:
                    findings.add(Check.PASS_HOLDS, f"{each}: {each.reply.refusal.message}")
    findings.figures["passes"] = counts


def check_payments(
    genesis: Genesis,
    chain: Chain,
    attempts: list[Attempt],
    exchanges: list[Decoded],
    findings: Findings,
) -> None:
    built = {intent_id(genesis.network, attempt.intent): attempt for attempt in attempts}
    ended = {
        each.intent
        for each in exchanges
        if each.reply.outcome.WhichOneof("outcome") in ("committed", "never")
    }
    for transaction, attempt in built.items():
        if attempt.intent not in ended and not attempt.forgery:
            findings.add(Check.ALL_END, f"{transaction.hex()} ({attempt.scenario})")

    check_forgeries(genesis, chain, built, exchanges, findings)
    check_overtakers(genesis, chain, built, exchanges, findings)

    paid: dict[str, bytes] = {}
    balances: dict[bytes, int] = {}
    minted = unclaimed = 0
    for transaction, done in chain.committed.items():
        place = f"{transaction.hex()} in block {done.height}"
        if transaction not in built:
            findings.add(Check.NO_FORGERY, f"{place} was never built")
            continue
        attempt = built[transaction]
        if attempt.forgery:
            findings.add(Check.NO_FORGERY, f"{place}: {attempt.forgery}")
        if (first := paid.setdefault(attempt.payment, transaction)) != transaction:
            findings.add(Check.PAYMENT_ONCE, f"{place} repeats {first.hex()}")
        witness = decode(Witness.read, attempt.witness)
        check_holds(chain, done, witness, findings)
        balances[done.intent.account] = witness.new.balance
        minted += done.intent.minted
        for position, (note, _) in enumerate(witness.outputs, done.first_position):
            if note.nullifier(position, genesis.era_size) not in chain.spent:
                findings.add(Check.ALL_CLAIMED, f"the note at {position}, of {place}")
                unclaimed += note.amount
    if (held := sum(balances.values()) + unclaimed) != minted:
        findings.add(Check.VALUE, f"the client's accounts and notes hold {held} of {minted}")

    honest = {key: attempt for key, attempt in built.items() if not attempt.forgery}
    findings.figures["client"] = {
        "built": Counter(attempt.scenario for attempt in honest.values()),
        "committed": Counter(honest[key].scenario for key in chain.committed if key in honest),
        "forged": Counter(attempt.forgery for attempt in attempts if attempt.forgery),
    }
