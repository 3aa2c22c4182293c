"""An account's keys and state, and the building of its transactions. No I/O."""

import os
from dataclasses import dataclass, field, replace

from protocol.crypto import SealingKey, Signer
from protocol.headers import Genesis, Header
from protocol.pages import Page
from protocol.proofs import DEVICE_GRANT, Prover
from protocol.transactions import (
    AccountState,
    Address,
    Intent,
    Note,
    Witness,
    intent_id,
)


class Wallet:
    def __init__(self, genesis: Genesis, authority: Signer, owner: Signer) -> None:
        self.genesis = genesis
        self.account = genesis.account_of(owner.public)
        self.owners = {owner.public: owner}
        self.sealing = SealingKey()
        self.address = Address(
            genesis.network[:4], self.account, self.sealing.public, os.urandom(8)
        )
        self.device = Prover(genesis, authority, DEVICE_GRANT + self.account, Signer())
        self.state = AccountState(owner.public, 0, 0, bytes(16))
        self.next_positions = {self.address.mailbox(): 0}
        """For each of its mailboxes."""
        self.found_in: dict[int, Page] = {}
        self.unclaimed: dict[int, Note] = {}
        self.spent: dict[int, Note] = {}

    def another_owner(self) -> bytes:
        owner = Signer()
        self.owners[owner.public] = owner
        return owner.public


@dataclass(frozen=True)
class Plan:
    """What a payment is to do, on whichever state and at whatever time it is built."""

    wallet: Wallet
    scenario: str
    consumes: dict[int, Note] = field(default_factory=dict)
    pays: list[tuple[Note, Address]] = field(default_factory=list)
    minted: int = 0
    new_owner: bytes | None = None
    patience_ms: int = 15_000
    key: str = field(default_factory=lambda: os.urandom(8).hex())


@dataclass(frozen=True)
class Transaction:
    plan: Plan
    intent: Intent
    witness: Witness

    @property
    def id(self) -> bytes:
        return intent_id(self.plan.wallet.genesis.network, self.intent.encode())

    def with_deadline(self, deadline: int) -> "Transaction":
        return replace(self, intent=self.intent._replace(deadline=deadline)).signed()

    def signed(self) -> "Transaction":
        keys, old, new = self.plan.wallet.owners, self.witness.old.owner, self.witness.new.owner
        witness = replace(
            self.witness,
            signature=keys[old].sign(self.id),
            countersignature=keys[new].sign(self.id) if new != old and new in keys else b"",
        )
        return replace(self, witness=witness)


def build(plan: Plan, old: AccountState, now: Header, page: Page) -> Transaction:
    """`page` holds the anchor, and the notes that the plan consumes."""
    genesis, account = plan.wallet.genesis, plan.wallet.account
    gained = sum(note.amount for note in plan.consumes.values()) + plan.minted
    balance = old.balance + gained - sum(note.amount for note, _ in plan.pays)
    new = AccountState(plan.new_owner or old.owner, old.nonce + 1, balance, os.urandom(16))
    inputs = [(plan.consumes[found.position], found) for found in page.notes]
    intent = Intent(
        version=now.version,
        network_prefix=genesis.network[:4],
        account=account,
        nonce=new.nonce,
        old_commitment=old.commitment(account),
        new_commitment=new.commitment(account),
        deadline=max(now.clock_ms + plan.patience_ms, 0),
        minted=plan.minted,
        nullifiers=[note.nullifier(found.position, genesis.era_size) for note, found in inputs],
        outputs=[note.sealed_to(address, now.version) for note, address in plan.pays],
        record=os.urandom(64),
        reference=None,
    )
    paths = [(note, found.path) for note, found in inputs]
    made = [(note, address.tag) for note, address in plan.pays]
    witness = Witness(
        old, new, page.tip if inputs else None, page.blocks, paths, made, signature=b""
    )
    return Transaction(plan, intent, witness).signed()
