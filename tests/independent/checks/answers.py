"""Holds each answer that the client got against the final chain."""

import json
from bisect import bisect_right
from collections import Counter, defaultdict

from tally.v1 import public_pb2 as api

from checks.decoded import Decoded
from checks.findings import Check, Findings
from checks.replay import Chain
from protocol.encoding import ZERO, Invalid, decode, require
from protocol.headers import (
    REFERENCE,
    BlockPath,
    Genesis,
    Header,
    NotePath,
    Receipt,
    committed_header,
    proved_account,
    proved_spend,
)
from protocol.pages import proved_page
from protocol.proofs import signed_charter
from protocol.transactions import MAX_LIFETIME, Intent, intent_id
from record import UNCERTIFIED

STATUS_OF_CAUSE = {
    cause: status
    for status, causes in {
        "INVALID_ARGUMENT": "MALFORMED TOO_LARGE WRONG_NETWORK BAD_PROOF BAD_WITNESS",
        "PERMISSION_DENIED": "UNKNOWN_KEY REVOKED_KEY",
        "NOT_FOUND": "NOT_FOUND",
        "RESOURCE_EXHAUSTED": "OVERLOADED RATE_LIMITED POOL_FULL",
        "UNAVAILABLE": "UNAVAILABLE BEHIND NOT_HERE_YET FROZEN OVER_CEILING NO_PERMIT",
        "FAILED_PRECONDITION": "STALE_REFERENCE",
    }.items()
    for cause in causes.split()
}
LARGEST_PAGE = 1024
CONTROL_CAUSES = ("FROZEN", "OVER_CEILING", "NO_PERMIT")
PASSING = ("RESOURCE_EXHAUSTED", "UNAVAILABLE")
ONLY_REFUSALS = {*STATUS_OF_CAUSE.values()} - {"UNAVAILABLE"}
"""Statuses that a lost connection does not give."""


class Answers:
    def __init__(
        self, genesis: Genesis, chain: Chain, exchanges: list[Decoded], findings: Findings
    ) -> None:
        self.genesis = genesis
        self.chain = chain
        self.findings = findings
        self.seen: Counter[str] = Counter()
        # Other reads may be passed on from a replica, which can be ahead of the gateway.
        self.own_tips: defaultdict[str, list[Decoded]] = defaultdict(list)
        self.built_after: dict[bytes, int] = {}
        for each in exchanges:
            floor = getattr(each.call, each.asked).min_height
            self.built_after[each.intent] = min(floor, self.built_after.get(each.intent, floor))
            if each.answered == "header" and not each.call.get_header.ByteSize():
                self.own_tips[each.exchange.server].append(each)

    def check(self, each: Decoded) -> None:
        if each.exchange.server.endswith(UNCERTIFIED):
            self.seen["call without a certificate"] += 1
            if each.answered:
                self.findings.add(Check.STRANGER_REFUSED, str(each))
        elif each.answered == "refusal":
            self.check_refusal(each)
        elif each.height is None:
            self.seen["no answer"] += 1
            if each.exchange.status in ONLY_REFUSALS:
                self.findings.add(Check.REFUSAL_FORM, f"{each}: a bare {each.exchange.status}")
        else:
            self.seen[each.asked] += 1
            self.seen[f"by {each.exchange.way}"] += 1
            if each.height < (floor := getattr(each.call, each.asked).min_height):
                self.findings.add(Check.NEVER_BACKWARD, f"{each}, after {floor}")
            if each.height >= len(self.chain.headers):
                self.findings.add(Check.ONE_HISTORY, f"{each}, which is past the chain's end")
            elif each.intent:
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
        prove_yourself = cause == "POOL_FULL" and not refusal.ticket
        unhinted = (status == "RESOURCE_EXHAUSTED" or cause in CONTROL_CAUSES) and not (
            refusal.retry_after_ms or prove_yourself
        )
        if unhinted or not status or each.exchange.status not in ("", status):
            self.findings.add(Check.REFUSAL_FORM, said)
        elif cause == "STALE_REFERENCE":
            self.check_stale(each)
        elif cause in CONTROL_CAUSES:
            account = Intent.decode(each.intent).account
            held = self.chain.controls.held_since(cause, account, self.built_after[each.intent])
            if not held or intent_id(self.genesis.network, each.intent) not in self.chain.rejected:
                self.findings.add(Check.STOPPED_IS_TRUE, said)
        elif each.exchange.honest and status not in PASSING:
            self.findings.add(Check.HONEST_NOT_REFUSED, said)
        if cause in ("STALE_REFERENCE", "POOL_FULL") and each.intent:
            self.check_header_to_prove_against(each, said)

    def check_header_to_prove_against(self, each: Decoded, said: str) -> None:
        """Only a gateway that is behind its caller may leave it out."""
        floor = getattr(each.call, each.asked).min_height
        try:
            if signed := each.reply.refusal.tip:
                tip = self.in_chain(each, committed_header(self.genesis, signed))
                require(tip.height >= floor, f"its header is from below {floor}")
            else:
                reached = any(
                    earlier.exchange.ended < each.exchange.sent and (earlier.height or 0) >= floor
                    for earlier in self.own_tips[each.exchange.server]
                )
                require(not reached, f"no header, though the gateway had reached {floor}")
        except Invalid as error:
            self.findings.add(Check.REFUSAL_FORM, f"{said}: {error}")

    def check_stale(self, each: Decoded) -> None:
        """A gateway that is behind its caller sends no header, so the caller's height counts."""
        try:
            require(each.asked == "submit", "the caller chose no reference")
            reached = each.call.submit.min_height
            if signed := each.reply.refusal.tip:
                reached = committed_header(self.genesis, signed).height
            require(len(each.call.submit.reference) == REFERENCE.size, "it is no reference")
            height, block = REFERENCE.unpack(each.call.submit.reference)
            known = self.chain.hashes[height : height + 1] == [block]
            require(not known or reached >= height + MAX_LIFETIME, f"{height} at {reached}")
            done = self.chain.committed.get(intent_id(self.genesis.network, each.intent))
            if done and done.height <= reached and each.exchange.honest:
                self.findings.add(Check.FIRST_RECEIPT, f"{each}: stale, but in block {done.height}")
        except Invalid as error:
            self.findings.add(Check.STALE_IS_TRUE, f"{each}: {error}")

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
                self.check_charter(each, reply.genesis)
            case "get_header":
                named = call.get_header.block if call.get_header.HasField("block") else each.height
                self.header(each, reply.header.header, named)
            case "get_block_path":
                tip = self.header(each, reply.block_path.tip, each.height)
                block = decode(BlockPath.read, reply.block_path.path).under(tip)
                require(block.height == call.get_block_path.block, "another block")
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
                    held = self.chain.mailboxes[note.output.mailbox].get(note.position)
                    require(held == note.output, "another tag or other sealed bytes")
            case "get_notes":
                self.check_mailbox(each, call.get_notes, reply.notes)
            case "get_note_positions":
                self.check_positions(each, call.get_note_positions, reply.note_positions)
            case "get_transactions":
                try:
                    self.check_transactions(each, call.get_transactions, reply.transactions)
                except Invalid as error:
                    self.findings.add(Check.HISTORY, f"{each}: {error}")

    def check_charter(self, each: Decoded, answer: api.GetGenesisResponse) -> None:
        charter, taken = signed_charter(self.genesis, answer.charter), self.chain.charters
        due = max(ordered.serial for height, ordered in taken if height <= answer.height)
        if charter.serial < due or charter not in (ordered for _, ordered in taken):
            self.findings.add(Check.NEWEST_CHARTER, f"{each}: {charter.serial}, where {due} holds")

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
        if shown != held or not ends_rightly or len(shown) > (asked.limit or LARGEST_PAGE):
            said = f"{len(shown)} notes of {len(held)} from {first} to {end}"
            self.findings.add(Check.MAILBOX_WHOLE, f"{each}: {said}")

    def check_positions(
        self,
        each: Decoded,
        asked: api.GetNotePositionsRequest,
        answer: api.GetNotePositionsResponse,
    ) -> None:
        first, end = asked.from_position, answer.next_position
        held = [at for at in self.chain.mailboxes[asked.tag] if first <= at < end]
        last = self.chain.headers[answer.height].end_position()
        ends_rightly = first <= end <= last and (answer.more or end == last)
        if list(answer.positions) != held or not ends_rightly or len(held) > LARGEST_PAGE:
            said = f"{len(answer.positions)} positions of {len(held)} from {first} to {end}"
            self.findings.add(Check.MAILBOX_WHOLE, f"{each}: {said}")

    def check_transactions(
        self, each: Decoded, asked: api.GetTransactionsRequest, answer: api.GetTransactionsResponse
    ) -> None:
        """The page ends with the block's own, and may start with those just before them."""
        history = [
            done
            for done in self.chain.accounts[asked.account]
            if done.height <= asked.block and done.intent.nonce >= asked.from_nonce
        ]
        shown = [Intent.decode(found.intent) for found in answer.transactions]
        held = history[max(len(history) - len(shown), 0) :]
        require(shown == [done.intent for done in held], "not the account's transactions")
        require(len(shown) >= sum(done.height == asked.block for done in history), "one is missing")
        if held and self.chain.headers[held[0].height].version > 1:
            before = self.chain.accounts[asked.account][: held[0].intent.nonce - 1]
            named = answer.earlier_block if answer.HasField("earlier_block") else None
            require(named == (before[-1].height if before else None), "a false earlier block")
        for done, found in zip(held, answer.transactions, strict=True):
            self.check_receipt(each, done.id, found.receipt)
            if outputs := done.intent.outputs:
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
        transaction = intent_id(self.genesis.network, each.intent)
        outcome, done = answer.WhichOneof("outcome"), self.chain.committed.get(transaction)
        if outcome == "committed":
            self.seen["committed"] += 1
            self.check_receipt(each, transaction, answer.committed)
            return
        reason = api.Never.Reason.Name(answer.never.reason)
        said = f"never {reason}" if outcome == "never" else str(outcome)
        self.seen[said] += 1
        evidence = f"{each}: {transaction.hex()}: {said}"
        try:
            self.header(each, answer.tip, answer.height)
        except Invalid as error:
            self.findings.add(Check.READ_IS_TRUE, f"{evidence}: {error}")
        if outcome == "accepted" and each.asked == "submit":
            self.findings.add(Check.ACCEPTED_IS_TRUE, f"{evidence}, which no Submit may hear")
        if done and done.height <= answer.height:
            self.findings.add(Check.FIRST_RECEIPT, f"{evidence}, but it is in block {done.height}")
            if outcome != "never":
                return
        reasons = self.reasons_never(Intent.decode(each.intent), answer.height)
        if outcome != "never":
            if reasons and outcome == "pending":
                self.findings.add(Check.PENDING_IS_TRUE, f"{evidence}, despite {reasons}")
        elif done or (reason, answer.never.nullifier) not in reasons:
            self.findings.add(Check.NEVER_IS_TRUE, f"{evidence}; true: {reasons}; in chain: {done}")

    def reasons_never(self, intent: Intent, height: int) -> list[tuple[str, bytes]]:
        """Every reason that holds at `height`, each with the nullifier that it names."""
        history = self.chain.accounts[intent.account]
        count = bisect_right(history, height, key=lambda done: done.height)
        last = history[count - 1].intent if count else None
        nonce, commitment = (last.nonce, last.new_commitment) if last else (0, ZERO)
        tip, reference = self.chain.headers[height], intent.reference
        holding = {
            "NONCE_TAKEN": nonce >= intent.nonce,
            "WRONG_STATE": nonce + 1 == intent.nonce and commitment != intent.old_commitment,
        }
        if reference:
            upgraded = self.chain.headers[: height + 2][-1].version > 1  # By the next block.
            holding["EXPIRED"] = upgraded or height >= reference.height + intent.lifetime
            holding["UNKNOWN_REFERENCE"] = (
                reference.height <= height and self.chain.hashes[reference.height] != reference.hash
            )
        else:
            holding["EXPIRED"] = self.genesis.clock(tip) >= intent.deadline
        return [(reason, b"") for reason, holds in holding.items() if holds] + [
            ("NOTE_SPENT", nullifier)
            for nullifier in intent.nullifiers
            if self.chain.spent.get(nullifier, height + 1) <= height
        ]
