"""Judges every transaction in the chain again, and recomputes every header."""

import struct
from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field

from tally.v1 import public_pb2 as api

from checks.controls import Controls
from checks.findings import Check, Findings
from checks.register import Register
from checks.state_roots import ACCOUNT_TREE, Changes, StateRoots
from protocol.amendments import Amendment, Change
from protocol.charters import LARGEST_CHARTER, Charter
from protocol.encoding import ZERO, Invalid, Reader, decode, named_hash, uint
from protocol.headers import Header, Reference, SignedHeader
from protocol.proofs import (
    AMEND,
    BATCH,
    CHARTER,
    CONTROL,
    DIRECTIVE,
    OFFICERS_PERMIT,
    PERMIT,
    RESTORED,
    REVOKE,
    UPGRADE,
    Batch,
    Directive,
    decode_entry,
)
from protocol.transactions import MAX_LIFETIME, Intent, Output
from protocol.trees import GrowingList, list_root
from record import Setting, block_digest

ACCOUNT_VALUE = struct.Struct("<32sQQ")
UNOPENED = ACCOUNT_VALUE.pack(ZERO, 0, 0)
IGNORED_FALL_MS = 60_000
"""A close up to this much before the parent's time leaves the time as it was."""
LONGEST_STRETCH = 8
FIELD_CHECKS = {"supply": Check.VALUE, "version": Check.VERSION, "clock_ms": Check.CHAIN_CLOCK}


@dataclass(frozen=True)
class Committed:
    id: bytes
    intent: Intent
    height: int
    index: int
    first_position: int


@dataclass
class Chain:
    """All headers and nullifiers, and the history of the client's own accounts and mailboxes."""

    headers: list[Header] = field(default_factory=list)
    signed: list[SignedHeader] = field(default_factory=list)
    charters: list[tuple[int, Charter]] = field(default_factory=list)
    """Each one that the ledger took, with its block's height."""
    controls: Controls = field(default_factory=Controls)
    hashes: list[bytes] = field(default_factory=list)
    digests: list[bytes] = field(default_factory=list)
    spent: dict[bytes, int] = field(default_factory=dict)
    committed: dict[bytes, Committed] = field(default_factory=dict)
    rejected: set[bytes] = field(default_factory=set)
    overtakers: dict[bytes, tuple[int, str]] = field(default_factory=dict)
    """Each intent that took its nonce after a sound rival was rejected, with that rejection."""
    accounts: defaultdict[bytes, list[Committed]] = field(default_factory=lambda: defaultdict(list))
    mailboxes: defaultdict[bytes, dict[int, Output]] = field(
        default_factory=lambda: defaultdict(dict)
    )

    def holds(self, header: Header) -> bool:
        return self.headers[header.height : header.height + 1] == [header]


@dataclass
class OpenBlock:
    height: int
    first_position: int
    version: int
    clock_ms: int
    ids: list[bytes] = field(default_factory=list)
    notes: list[bytes] = field(default_factory=list)
    entries: list[bytes] = field(default_factory=list)
    changes: Changes = field(default_factory=lambda: defaultdict(list))


class Replay:
    """It follows the ledger's verdicts even where it disputes them, so one fault shows once."""

    def __init__(self, setting: Setting, funded: bytes, findings: Findings) -> None:
        self.setting = setting
        self.genesis = setting.genesis
        self.findings = findings
        self.chain = Chain(charters=[(0, self.genesis.first_charter)])
        self.issuer = self.genesis.issuer_account
        self.chain_tree = GrowingList()
        self.supply = self.genesis.header.supply
        self.register = Register()
        self.rejected: Counter[str] = Counter()
        self.in_last_block = 0
        self.held_back: dict[tuple[bytes, int], dict[bytes, tuple[int, str]]] = {}
        self.upgrades = [(self.genesis.header.version, 0)]
        self.restored_ms = 0
        self.accounts = {
            funded[at : at + 32]: ACCOUNT_VALUE.pack(funded[at + 32 : at + 64], 0, 0)
            for at in range(0, len(funded), 64)
        }

    def add_block(self, served: api.GetBlockResponse) -> tuple[Header, Changes]:
        signed = decode(SignedHeader.read, served.header)
        header, headers = signed.header, self.chain.headers
        version = max(version for version, height in self.upgrades if height <= len(headers))
        first_position = headers[-1].end_position() if headers else 0
        block = OpenBlock(len(headers), first_position, version, header.clock_ms)
        self.chain.signed.append(signed)
        if not headers:
            block.changes[ACCOUNT_TREE] = [key + value for key, value in self.accounts.items()]
        starts = {each.entry[:2] for each in served.entries}
        has_batch = any(start[:1] == BATCH for start in starts)
        if has_batch and starts & {DIRECTIVE + AMEND, DIRECTIVE + OFFICERS_PERMIT}:
            self.findings.add(Check.LEDGER_RULES, f"old wallets cannot read block {block.height}")
        for entry in served.entries:
            try:
                self.add_entry(block, entry)
            except Invalid as error:
                self.findings.add(Check.ENTRY_PROOF, f"block {block.height}: {error}")

        expected = self.expected_header(block, header) if headers else self.genesis.header
        for name, stated, computed in zip(Header._fields, header, expected, strict=True):
            if stated != computed:
                check = FIELD_CHECKS.get(name, Check.HEADER_FIELDS)
                self.findings.add(check, f"{name} of block {block.height}")
        headers.append(header)
        self.chain.hashes.append(header.hash())
        self.chain.digests.append(block_digest(served))
        self.chain_tree.append(header.hash())
        return header, block.changes

    def expected_header(self, block: OpenBlock, stated: Header) -> Header:
        """All but the two sparse roots, which StateRoots recomputes."""
        parent_time = self.chain.headers[-1].time_ms
        fell_slightly = 0 < parent_time - stated.time_ms <= IGNORED_FALL_MS
        if stated.version > 1:
            shortest = self.genesis.shortest_interval_ms
            stated = stated._replace(
                clock_ms=max(stated.clock_ms, self.genesis.clock(self.chain.headers[-1]) + 1),
                interval_ms=min(max(stated.interval_ms, shortest), LONGEST_STRETCH * shortest),
                restored_ms=self.restored_ms,
            )
        return stated._replace(
            version=block.version,
            network=self.genesis.network,
            parent=self.chain.hashes[-1],
            height=block.height,
            time_ms=parent_time if fell_slightly else stated.time_ms,
            first_position=block.first_position,
            note_count=len(block.notes),
            transaction_count=len(block.ids),
            supply=self.supply,
            note_root=list_root(block.notes),
            transaction_root=list_root(block.ids),
            chain_root=self.chain_tree.root(),
            entries_hash=named_hash("entries", b"".join(block.entries)),
        )

    def add_entry(self, block: OpenBlock, served: api.BlockEntry) -> None:
        entry = decode_entry(self.genesis, served.entry)
        block.entries.append(entry.digest)
        if not entry.proof_holds:
            self.findings.add(Check.ENTRY_PROOF, f"block {block.height}: the proof fails")
        if not isinstance(entry, Batch):
            self.obey(block, entry)
            return
        verdicts = int.from_bytes(served.accepted, "little")
        for index, (transaction, encoded, prover, reference) in enumerate(entry.transactions):
            intent = Intent.decode(encoded)
            broken = self.broken_rules(block, intent, reference, prover, entry.gateway)
            if verdicts >> index & 1:
                for check in broken:
                    self.findings.add(check, f"{transaction.hex()} in block {block.height}")
                self.accept(block, transaction, intent)
                self.in_last_block += bool(
                    reference and block.height - reference.height == MAX_LIFETIME
                )
                continue
            if intent.account in self.setting.accounts:
                self.chain.rejected.add(transaction)
            if broken:
                self.rejected[broken[0].name] += 1
            else:
                rivals = self.held_back.setdefault((intent.account, intent.nonce), {})
                where = f"{transaction.hex()} in block {block.height}"
                rivals.setdefault(transaction, (block.height, where))

    def obey(self, block: OpenBlock, directive: Directive) -> None:
        if directive.kind == REVOKE:
            self.register.revoked.add(directive.body)
        elif directive.kind == RESTORED:
            self.restored_ms = max(self.restored_ms, int.from_bytes(directive.body, "little"))
        elif directive.kind == UPGRADE:
            version, height = struct.unpack("<BQ", directive.body)
            if height > block.height:
                self.upgrades.append((version, height))
        elif directive.kind == CHARTER:
            self.take_charter(block, directive.body)
        elif directive.kind == CONTROL:
            self.chain.controls.obey(directive.body, block.height)
        elif directive.kind == AMEND:
            self.amend(block, decode(Amendment.read, directive.body), directive.officer)
        elif directive.kind == PERMIT or self.register.is_officer(directive.officer or b""):
            self.chain.controls.permits.update(decode(Reader.hashes, directive.body))

    def amend(self, block: OpenBlock, amendment: Amendment, officer: bytes | None) -> None:
        if not self.register.compare_and_set(amendment, officer):
            return
        for kind, body in amendment.changes:
            if kind == Change.CONTROL:
                serial = min(max(amendment.time_ms, 1), 1 << 42) << 20
                self.chain.controls.change(body, serial, block.height)
            elif kind == Change.CHARTER:
                self.take_charter(block, body[:-64])
            else:
                self.register.change(kind, body)

    def take_charter(self, block: OpenBlock, body: bytes) -> None:
        charter, charters = decode(Charter.read, body), self.chain.charters
        if charter.may_follow(charters[-1][1]) and len(body) <= LARGEST_CHARTER:
            charters.append((block.height, charter))
            self.issuer = self.genesis.account_of(charter.issuer)

    def broken_rules(
        self,
        block: OpenBlock,
        intent: Intent,
        reference: Reference | None,
        prover: bytes,
        gateway: bytes,
    ) -> list[Check]:
        broken = []
        if intent.version != block.version:
            broken.append(Check.VERSION)
        elif block.version > 1 and block.clock_ms > intent.deadline:
            broken.append(Check.PAST_DEADLINE)
        reference = intent.reference or reference
        lifetime = min(intent.lifetime, MAX_LIFETIME)
        if not reference or not 0 < block.height - reference.height <= lifetime:
            broken.append(Check.NOT_LATE)
        elif self.chain.hashes[reference.height] != reference.hash:
            broken.append(Check.LEDGER_RULES)
        if not (self.register.admits(prover) and self.register.admits(gateway)):
            broken.append(Check.LEDGER_RULES)
        if intent.network_prefix != self.genesis.network[:4]:
            broken.append(Check.LEDGER_RULES)
        commitment, nonce, _ = ACCOUNT_VALUE.unpack(self.accounts.get(intent.account, UNOPENED))
        if intent.nonce != nonce + 1 or intent.old_commitment != commitment:
            broken.append(Check.ACCOUNT_CHAIN)
        if nullifiers := intent.nullifiers:
            repeats = len(set(nullifiers)) < len(nullifiers)
            if repeats or not self.chain.spent.keys().isdisjoint(nullifiers):
                broken.append(Check.SPENT_ONCE)
            if max(map(era_of, nullifiers)) > block.first_position // self.genesis.era_size:
                broken.append(Check.LEDGER_RULES)
        if intent.minted and not (
            intent.account == self.issuer and 0 <= self.supply + intent.minted < 1 << 64
        ):
            broken.append(Check.VALUE)
        needs_permit = commitment == ZERO and intent.account != self.issuer
        if self.chain.controls.stop(intent, self.supply, needs_permit=needs_permit):
            broken.append(Check.CONTROLS_HOLD)
        return broken

    def accept(self, block: OpenBlock, transaction: bytes, intent: Intent) -> None:
        chain, height = self.chain, block.height
        for rejected, rejection in self.held_back.pop((intent.account, intent.nonce), {}).items():
            if rejected == transaction:
                self.findings.add(Check.FIRST_WINS, rejection[1])
            else:
                chain.overtakers.setdefault(transaction, rejection)
        if intent.account in self.setting.accounts:
            if transaction in chain.committed:
                self.findings.add(Check.TRANSACTION_ONCE, f"{transaction.hex()} in block {height}")
            position = block.first_position + len(block.notes)
            committed = Committed(transaction, intent, height, len(block.ids), position)
            chain.committed.setdefault(transaction, committed)
            chain.accounts[intent.account].append(committed)
        value = ACCOUNT_VALUE.pack(intent.new_commitment, intent.nonce, height)
        self.accounts[intent.account] = value
        block.changes[ACCOUNT_TREE].append(intent.account + value)
        for nullifier in intent.nullifiers:
            chain.spent[nullifier] = height
            block.changes[era_of(nullifier)].append(nullifier[4:] + uint(height, 8))
        for output in intent.outputs:
            if output.mailbox in self.setting.mailboxes:
                chain.mailboxes[output.mailbox][block.first_position + len(block.notes)] = output
            block.notes.append(output.commitment)
        block.ids.append(transaction)
        self.supply += intent.minted


def era_of(nullifier: bytes) -> int:
    return int.from_bytes(nullifier[:4], "little")


def replay(
    setting: Setting,
    funded: bytes,
    blocks: Iterable[api.GetBlockResponse],
    findings: Findings,
    shard_bits: int = 0,
) -> Chain:
    replayed, roots = (
        Replay(setting, funded, findings),
        StateRoots(setting.genesis, findings, shard_bits),
    )
    for block in blocks:
        roots.add_block(*replayed.add_block(block))
    roots.finish()
    for rivals in replayed.held_back.values():
        for _, where in rivals.values():
            findings.add(Check.FIRST_WINS, where)
    chain = replayed.chain
    findings.figures["chain"] = {
        "blocks": len(chain.headers),
        "version_1_blocks": sum(header.version == 1 for header in chain.headers),
        "longest_interval_ms": max(header.interval_ms for header in chain.headers),
        "transactions": sum(header.transaction_count for header in chain.headers),
        "accounts": len(replayed.accounts),
        "nullifiers": len(chain.spent),
        "eras": setting.genesis.era_count(chain.headers[-1]),
        "revoked_keys": len(replayed.register.revoked),
        "committed_at_reference_plus_60": replayed.in_last_block,
        "reservations_that_held_a_rival_back": len(chain.overtakers),
        "rightly_rejected": replayed.rejected,
    }
    return chain
