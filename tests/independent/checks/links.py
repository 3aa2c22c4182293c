"""The promises about how calls travel."""

from itertools import accumulate

from checks.decoded import Decoded
from checks.findings import Check, Findings
from record import REPLAYED, Stray, Traffic


def check_traffic(sockets: list[Traffic], findings: Findings) -> None:
    for each in sockets:
        if min(accumulate(size * 3 if size > 0 else size for size in each.sizes), default=0) < 0:
            findings.add(Check.AMPLIFICATION, f"{each.server}: {each.sizes}")
    findings.figures["datagram_sockets"] = len(sockets)


def check_reply_ids(exchanges: list[Decoded], strays: list[Stray], findings: Findings) -> None:
    for each in exchanges:
        if each.exchange.reply and each.reply.id != each.call.id:
            findings.add(Check.REPLY_ID, f"{each}: {each.reply.id} for {each.call.id}")
    for stray in strays:
        findings.add(Check.REPLY_ID, f"{stray.server} answered {stray.named}, which nobody awaited")


def check_replays(exchanges: list[Decoded], findings: Findings) -> None:
    """Even a sealed reply's size tells whoever recorded the request what has changed since."""
    first_answered: dict[tuple[str, bytes], float] = {}
    for each in exchanges:
        exchange = each.exchange
        if exchange.reply and "datagram" in exchange.way:
            first = first_answered.setdefault((exchange.server, exchange.call), exchange.ended)
            if exchange.way == REPLAYED and first < exchange.sent:
                findings.add(Check.REPLAY_UNANSWERED, str(each))
    findings.figures["replays"] = sum(each.exchange.way == REPLAYED for each in exchanges)
