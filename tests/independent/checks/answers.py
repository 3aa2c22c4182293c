"""Holds each answer that the client got against the final chain."""

import json
from bisect import bisect_right
from collections import Counter
from dataclasses import dataclass

from tally.v1 import public_pb2 as api

from checks.findings import Check, Findings
from checks.replay import Chain
from protocol.encoding import ZERO, Invalid, decode, require
from protocol.headers import (
    Genesis,
    Header,
    NotePath,
    Receipt,
    committed_header,
    proved_account,
    proved_spend,
)
from protocol.pages import proved_page
from protocol.transactions import Statement, transaction_id
from record import UNCERTIFIED, Exchange

STATUS_OF_CAUSE = {
    cause: status
    for status, causes in {
        "INVALID_ARGUMENT": "MALFORMED TOO_LARGE WRONG_NETWORK BAD_PROOF BAD_WITNESS",
        "PERMISSION_DENIED": "UNKNOWN_KEY REVOKED_KEY",
        "NOT_FOUND": "NOT_FOUND",
        "RESOURCE_EXHAUSTED": "OVERLOADED RATE_LIMITED POOL_FULL",
        "UNAVAILABLE": "UNAVAILABLE BEHIND NOT_HERE_YET",
    }.items()
    for cause in causes.split()
}
PASSING = ("RESOURCE_EXHAUSTED", "UNAVAILABLE")
LONGEST_PAYMENT_TICKET_MS = 25_000
LONGEST_CLAIM_TICKET_MS = 60_000


@dataclass(frozen=True)
class Decoded:
    exchange: Exchange
    call: api.Call
    reply: api.Reply
    asked: str
    answered: str | None
    height: int | None
    """None for a refusal or a lost connection."""
    statement: bytes
    """Empty unless the call was about a transaction."""

    @classmethod
    def of(cls, exchange: Exchange) -> "Decoded":
        call, reply = api.Call.FromString(exchange.call), api.Reply.FromString(exchange.reply)
        asked, answered = str(call.WhichOneof("body")), reply.WhichOneof("body")
        height = getattr(reply, answered).height if answered and answered != "refusal" else None
        statement = getattr(getattr(call, asked), "statement", b"")
        return cls(exchange, call, reply, asked, answered, height, statement)

    def __str__(self) -> str:
        server, sent = self.exchange.server, self.exchange.sent
        return f"{self.asked} sent to {server} at {sent:.3f} s, height {self.height}"


class Answers:
    def __init__(self, genesis: Genesis, chain: Chain, findings: Findings) -> None:
        self.genesis = genesis
        self.chain = chain
        self.findings = findings
        self.seen: Counter[str] = Counter()

    def check(self, each: Decoded) -> None:
        if each.exchange.server.endswith(UNCERTIFIED):
            self.seen["call without a certificate"] += 1
            if each.answered:
                self.findings.add(Check.STRANGER_REFUSED, str(each))
        elif each.answered == "refusal":
            self.check_refusal(each)
        elif each.height is None:
            self.seen["no answer"] += 1
        else:
            self.seen[each.asked] += 1
            if each.height < (floor := getattr(each.call, each.asked).min_height):
                self.findings.add(Check.NEVER_BACKWARD, f"{each}, after {floor}")
            if each.height >= len(self.chain.headers):
                self.findings.add(Check.ONE_HISTORY, f"{each}, which is past the chain's end")
            elif each.statement:
                self.check_outcome(each, each.reply.outcome)
            else:
                try:
                    self.check_read(each)
                except Invalid as error:
                    self.findings.add(Check.READ_IS_TRUE, f"{each}: {error}")

    def check_refusal(self, each: Decoded) -> None:
        refusal = each.reply.refusal
        cause = api.Refusal.Cause.Name(refusal.cause)
        self.seen[f"refused {cause}"] += 1
        status, said = STATUS_OF_CAUSE.get(cause), f"{each}: {cause}, {refusal.message}"
        rebuild_now = cause == "POOL_FULL" and not refusal.ticket
        unhinted = status == "RESOURCE_EXHAUSTED" and not (refusal.retry_after_ms or rebuild_now)
        if unhinted or not status or each.exchange.status not in ("", status):
            self.findings.add(Check.REFUSAL_FORM, said)
        elif each.exchange.honest and status not in PASSING:
            self.findings.add(Check.HONEST_NOT_REFUSED, said)
        if refusal.ticket:
            self.check_ticket(each)

    def check_ticket(self, each: Decoded) -> None:
        self.seen["ticket"] += 1
        statement, away_ms = Statement.decode(each.statement), each.reply.refusal.retry_after_ms
        is_claim = statement.nullifiers and not statement.outputs
        if away_ms > (LONGEST_CLAIM_TICKET_MS if is_claim else LONGEST_PAYMENT_TICKET_MS):
            self.findings.add(Check.TICKET_TIME, f"{each}: {away_ms} ms")

    def in_chain(self, each: Decoded, header: Header) -> Header:
        if not self.chain.holds(header):
            self.findings.add(Check.ONE_HISTORY, f"{each}: block {header.height}")
        return header

    def header(self, each: Decoded, signed: bytes, height: int | None) -> Header:
        header = self.in_chain(each, committed_header(self.genesis, signed))
        require(header.height == height, f"the header is that of block {header.height}")
        return header

    def check_read(self, each: Decoded) -> None:
        """A proof that holds under a recomputed root shows the right value, so that is enough."""
        call, reply = each.call, each.reply
        match each.asked:
            case "get_genesis":
                require(json.loads(reply.genesis.json) == self.genesis.json, "another genesis")
            case "get_header":
                named = call.get_header.block if call.get_header.HasField("block") else each.height
                self.header(each, reply.header.header, named)
            case "get_account":
                tip = self.header(each, reply.account.tip, each.height)
                proved_account(tip, call.get_account.account, reply.account.proof)
            case "get_nullifiers":
                tip = self.header(each, reply.nullifiers.tip, each.height)
                nullifiers, proofs = call.get_nullifiers.nullifiers, reply.nullifiers.proofs
                require(len(proofs) == len(nullifiers), "not one proof for each nullifier")
                for nullifier, proof in zip(nullifiers, proofs, strict=True):
                    proved_spend(self.genesis, tip, nullifier, proof)
            case "get_note_paths":
                self.header(each, reply.notes.tip, each.height)
                notes = proved_page(self.genesis, reply.notes).notes
                positions = [note.position for note in notes]
                require(positions == list(call.get_note_paths.positions), "other notes")
                for note in notes:
                    held = self.chain.mailboxes[note.output.tag].get(note.position)
                    require(held == note.output, "another tag or other sealed bytes")
            case "get_notes":
                self.check_mailbox(each, call.get_notes, reply.notes)
            case "get_transactions":
                self.check_transactions(each, call.get_transactions, reply.transactions)

    def check_mailbox(
        self, each: Decoded, asked: api.GetNotesRequest, answer: api.NotesResponse
    ) -> None:
        tip = self.header(each, answer.tip, each.height)
        first, end = asked.from_position, answer.next_position
        held = [
            (at, out) for at, out in self.chain.mailboxes[asked.tag].items() if first <= at < end
        ]
        shown = [(note.position, note.output) for note in proved_page(self.genesis, answer).notes]
        ends_rightly = first <= end <= tip.end_position() and (
            answer.more or end == tip.end_position()
        )
        if shown != held or not ends_rightly or len(shown) > (asked.limit or 1024):
            said = f"{len(shown)} notes of {len(held)} from {first} to {end}"
            self.findings.add(Check.MAILBOX_WHOLE, f"{each}: {said}")

    def check_transactions(
        self, each: Decoded, asked: api.GetTransactionsRequest, answer: api.GetTransactionsResponse
    ) -> None:
        """The page ends with the block's own, and may start with those just before them."""
        history = [
            done
            for done in self.chain.accounts[asked.account]
            if done.height <= asked.block and done.statement.nonce >= asked.from_nonce
        ]
        shown = [Statement.decode(found.statement) for found in answer.transactions]
        held = history[max(len(history) - len(shown), 0) :]
        require(shown == [done.statement for done in held], "not the account's transactions")
        require(len(shown) >= sum(done.height == asked.block for done in history), "one is missing")
        for done, found in zip(held, answer.transactions, strict=True):
            self.check_receipt(each, done.id, found.receipt)
            if outputs := done.statement.outputs:
                path = decode(NotePath.read, found.first_note)
                position = path.position(self.chain.headers[done.height], outputs[0].commitment)
                require(position == done.first_position, "the path of another note")

    def check_receipt(self, each: Decoded, transaction: bytes, encoded: bytes) -> None:
        """One header and one index allow one path, so receipts that pass are all the same."""
        try:
            receipt = decode(Receipt.read, encoded)
            header = self.in_chain(each, receipt.check(self.genesis, transaction))
            done = self.chain.committed.get(transaction)
            place = (done.height, done.index) if done else None
            require(place == (header.height, receipt.index), f"the chain has it at {place}")
            require(header.height <= (each.height or 0), "it is from above the answer's height")
        except Invalid as error:
            self.findings.add(Check.RECEIPT, f"{each}: {transaction.hex()}: {error}")

    def check_outcome(self, each: Decoded, answer: api.OutcomeResponse) -> None:
        transaction = transaction_id(self.genesis.network, each.statement)
        outcome, done = answer.WhichOneof("outcome"), self.chain.committed.get(transaction)
        if outcome == "committed":
            self.seen["committed"] += 1
            self.check_receipt(each, transaction, answer.committed)
            return
        reason = api.Never.Reason.Name(answer.never.reason)
        said = f"never {reason}" if outcome == "never" else "pending"
        self.seen[said] += 1
        evidence = f"{each}: {transaction.hex()}: {said}"
        if done and done.height <= answer.height:
            self.findings.add(Check.FIRST_RECEIPT, f"{evidence}, but it is in block {done.height}")
            if outcome != "never":
                return
        reasons = self.reasons_never(Statement.decode(each.statement), answer.height)
        if outcome != "never":
            if reasons:
                self.findings.add(Check.PENDING_IS_TRUE, f"{evidence}, despite {reasons}")
        elif done or (reason, answer.never.nullifier) not in reasons:
            self.findings.add(Check.NEVER_IS_TRUE, f"{evidence}; true: {reasons}; in chain: {done}")

    def reasons_never(self, statement: Statement, height: int) -> list[tuple[str, bytes]]:
        """Every reason that holds at `height`, each with the nullifier that it names."""
        history = self.chain.accounts[statement.account]
        count = bisect_right(history, height, key=lambda done: done.height)
        last = history[count - 1].statement if count else None
        nonce, commitment = (last.nonce, last.new_commitment) if last else (0, ZERO)
        reference = statement.reference_height
        holding = {
            "EXPIRED": height >= statement.expiry(),
            "NONCE_TAKEN": nonce >= statement.nonce,
            "WRONG_STATE": nonce + 1 == statement.nonce and commitment != statement.old_commitment,
            "UNKNOWN_REFERENCE": reference <= height
            and self.chain.hashes[reference] != statement.reference_hash,
        }
        return [(reason, b"") for reason, holds in holding.items() if holds] + [
            ("NOTE_SPENT", nullifier)
            for nullifier in statement.nullifiers
            if self.chain.spent.get(nullifier, height + 1) <= height
        ]
