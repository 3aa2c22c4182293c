"""Builds ruled transactions by hand, as docs/ruled-accounts.md defines them. It checks no rule
itself."""

import asyncio
import hashlib
import json
import os
from dataclasses import dataclass

from client.wallet import Wallet
from harness.api import Caller, word
from harness.program import tally
from protocol.crypto import SealingKey, context_for, first_owner
from protocol.encoding import domain, named_hash, option, sequence, uint
from protocol.pages import Page, proved_page
from protocol.transactions import (
    AccountState,
    Address,
    Change,
    Intent,
    Note,
    Output,
    Witness,
    intent_id,
)

TILL, PAY, GOVERN, RECOVER = range(4)


def text(it):
    return uint(len(it.encode()), 4) + it.encode()


def maybe(it, size):
    return option(None if it is None else uint(it, size))


def ed(signer):
    return b"\0" + signer.public


def member(role, key=0):
    return bytes([1, role, key])


OWNER, HEIR = b"\0", b"\3"


def role(name, power, keys, threshold=1, amount=None, count=None):
    return (
        text(name)
        + bytes([power])
        + sequence(keys)
        + bytes([threshold])
        + maybe(amount, 8)
        + maybe(count, 4)
    )


@dataclass
class Policy:
    address: Address
    roles: list
    delay: int = 0
    certificate: bytes | None = None

    def encode(self):
        return (
            self.address.sealing_key
            + self.address.tag
            + uint(self.delay, 8)
            + sequence(self.roles)
            + option(self.certificate)
        )


@dataclass
class Rules:
    policy: Policy
    day: int = 0
    sent: int = 0
    owed: int = 0
    recovery: bytes | None = None
    usage: list | None = None

    def __post_init__(self):
        self.usage = self.usage or [(0, 0)] * min(256, len(self.policy.roles))

    def counters(self):
        return uint(self.day, 4) + uint(self.sent, 8) + uint(self.owed, 8) + option(self.recovery)

    def encode(self):
        return (
            self.policy.encode()
            + self.counters()
            + sequence([uint(a, 8) + uint(b, 4) for a, b in self.usage])
        )

    def owner(self):
        return named_hash("rules", self.encode())


@dataclass
class Made:
    intent: Intent
    job: dict
    state: AccountState
    rules: Rules


def ruled(
    wallet,
    rules,
    signer,
    actor,
    tip,
    page=None,
    consumes=None,
    pays=(),
    policy=None,
    fee=0,
    sweep_to=None,
    approval=None,
    refunds=(),
    stamps=(),
    day=0,
    deadline=None,
    recovery=None,
    minted=0,
    annex=b"",
    extra=0,
):
    if consumes is None:
        consumes = {}
    genesis, account, old, salt = wallet.genesis, wallet.account, wallet.state, os.urandom(16)
    page = page or Page(tip, [], [])

    def derived(what):
        return named_hash("derived", salt + account + uint(old.nonce, 8) + what)

    inputs = [(consumes[it.position], it) for it in page.notes if it.position in consumes]
    blocks = [
        it
        for it in page.blocks
        if any(it.header.height == found.path.height for _, found in inputs)
    ]
    changes = [it for it, _ in pays if isinstance(it.condition, Change)]
    sent = sum(it.amount for it, _ in pays) - sum(it.amount for it in changes) + max(0, -minted)
    balance = (
        old.balance
        + minted
        + sum(it.amount for it, _ in inputs)
        - sum(it.amount for it, _ in pays)
        - fee
        + extra
    ) % 2**64
    before = rules or Rules(policy)
    same_day, place = day == before.day, actor[1] if actor[0] == 1 else None
    usage = [it if same_day else (0, 0) for it in before.usage]
    usage = [
        ((a + sent) % 2**64, b + 1) if at == place else (a, b) for at, (a, b) in enumerate(usage)
    ]
    after = Rules(
        policy or before.policy,
        day,
        (before.sent * same_day + sent) % 2**64,
        0 if sweep_to else before.owed + fee,
        recovery,
        None if policy else usage,
    )
    new = AccountState(after.owner(), old.nonce + 1, balance, salt)
    taken = [
        uint(it.condition.hold, 8) + uint(max(0, consumes[it.condition.hold].amount - it.amount), 8)
        for it in changes
        if it.condition.hold in consumes
    ]
    checked = (
        salt
        + uint(balance, 8)
        + after.counters()
        + maybe(place, 1)
        + uint(sent % 2**64, 8)
        + uint(fee, 8)
        + option(policy and policy.encode())
        + sequence([uint(it.position, 8) for _, it in inputs])
        + sequence(taken)
    )
    own, commitment = after.policy.address._replace(account=account), new.commitment(account)
    seed = named_hash("record seed", own.sealing_key + commitment + checked)
    sealed = context_for(own.sealing_key, domain("sealed record"), seed).seal(commitment, checked)
    record = uint(len(sealed), 2) + sealed + annex
    outputs = [note.sealed_to(to) for note, to in pays]
    if sweep_to:
        outputs.append(
            Note(sweep_to.account, before.owed + fee, derived(b"\3")[:16]).sealed_to(sweep_to)
        )
    if actor[0] == 2:
        outputs.append(Note(account, 0, derived(b"\2")[:16]).sealed_to(own))
    nullifiers = [note.nullifier(it.position, genesis.era_size) for note, it in inputs] + list(
        stamps
    )
    while len(record) > 256 + 16 * len(nullifiers) + 320 * len(outputs):
        at = uint(len(outputs), 2)
        outputs.append(Output(derived(b"\0" + at), derived(b"\1" + at)[:8], b""))
    deadline = tip.clock_ms + 60_000 if deadline is None else deadline
    intent = Intent(
        2,
        genesis.network[:4],
        account,
        new.nonce,
        old.commitment(account),
        commitment,
        deadline,
        minted,
        nullifiers,
        outputs,
        record,
    )
    id, anchor = (
        intent_id(genesis.network, intent.encode()),
        page.tip if inputs or refunds else None,
    )
    witness = Witness(
        old,
        new,
        anchor,
        blocks,
        [(note, it.path) for note, it in inputs],
        [(note, to.tag) for note, to in pays],
        signer.sign(id),
    )
    tail = (
        b"\1"
        + option(rules and rules.encode())
        + actor
        + option(approval)
        + option(policy and policy.encode())
        + uint(day, 4)
        + sequence(list(refunds))
        + sequence([to.sealing_key for _, to in pays])
    )
    pool = bytes.fromhex(genesis.json["parameters"]["pool"])
    sealed = context_for(pool, domain("sealed witness")).seal(id, witness.encode() + tail)
    return Made(
        intent,
        {
            "intent": intent.encode(),
            "sealed_witness": sealed,
            "anchor_height": anchor and anchor.height,
        },
        new,
        after,
    )


async def mail(caller, wallet, skip=()):
    """The wallet's mailbox, and its notes by position."""
    tip = await caller.tip()
    answer = await caller.call(
        get_notes={"tag": wallet.address.mailbox(), "min_height": tip.height}
    )
    page = proved_page(caller.genesis, answer.notes)
    found = [it for it in page.notes if it.position not in skip]
    page = Page(
        page.tip,
        [it for it in page.blocks if any(it.header.height == n.path.height for n in found)],
        found,
    )
    return page, {
        it.position: Note.unseal(wallet.account, wallet.sealing, it.output) for it in found
    }


async def verdict(caller, job):
    """Sends a `Prove` until it has a lasting answer, and gives that with its message."""
    while word(reply := await caller.call(prove=job)) in (
        "accepted",
        "pending",
        "POOL_FULL",
        "OVERLOADED",
        "UNAVAILABLE",
        "RATE_LIMITED",
        "BEHIND",
    ):
        await asyncio.sleep(0.2)
    return word(reply), reply.refusal.message


def address_of(words):
    digits = ["qpzry9x8gf2tvdw0s3jn54khce6mua7l".index(it) for it in words[6:-6]]
    raw = (int("".join(f"{it:05b}" for it in digits)[: 77 * 8], 2)).to_bytes(77, "big")
    return Address(raw[1:5], raw[5:37], raw[37:69], raw[69:77])


def derive(secret, purpose, context=b""):
    return named_hash(
        "wallet key", secret + uint(len(purpose), 4) + purpose + uint(len(context), 4) + context
    )


def seed_of(phrase):
    return hashlib.pbkdf2_hmac("sha512", phrase.encode(), b"mnemonic", 2048)[:32]


class Thief:
    """Sets a policy with one more role on a real wallet, and then holds only what that member's
    device does: its own key, the policy, and the key that reads the account."""

    def __init__(self, net, owner, power, daily_amount):
        self.caller, self.phrase = (
            Caller(net),
            json.loads(tally("wallet", "--json", "member", "new").stdout)["phrase"],
        )
        self.key, seed = first_owner(derive(seed_of(self.phrase), b"member")), seed_of(owner.phrase)
        roles = [
            {"name": "owner", "power": "govern", "keys": ["self"]},
            {
                "name": "member",
                "power": ["till", "pay"][power],
                "keys": [f"ed25519:{self.key.public.hex()}"],
                "daily_amount": daily_amount,
            },
        ]
        (file := net.scratch / "policy.json").write_text(
            json.dumps({"roles": roles, "recovery_delay_seconds": 1})
        )
        owner("policy", "set", file)
        self.wallet = it = Wallet(self.caller.genesis, self.key, self.key)
        it.address, it.sealing = (
            address_of(owner.address),
            SealingKey(derive(derive(seed, b"generation", b"\0"), b"sealing")),
        )
        it.account = it.address.account
        self.policy = Policy(
            it.address,
            [
                role("owner", GOVERN, [ed(first_owner(seed))]),
                role("member", power, [ed(self.key)], amount=daily_amount),
            ],
            1000,
        )

    async def read(self, height, **counters):
        """The state after the account's last transaction, which is in that block."""
        it = self.wallet
        answer = await self.caller.call(
            get_transactions={"min_height": height, "account": it.account, "block": height}
        )
        intent, rules = (
            Intent.decode(answer.transactions.transactions[-1].intent),
            Rules(self.policy, **counters),
        )
        sealed = intent.record[2 : 2 + int.from_bytes(intent.record[:2], "little")]
        record = it.sealing.unseal(domain("sealed record"), intent.new_commitment, sealed)
        it.state = AccountState(
            rules.owner(), intent.nonce, int.from_bytes(record[16:24], "little"), record[:16]
        )
        assert it.state.commitment(it.account) == intent.new_commitment, "the state was not rebuilt"
        return rules


def certificate(
    account, signer, sign, fee=None, balance_cap=None, daily_cap=None, issued=1, last_day=999
):
    """`fee` is basis points, the sum at which it is swept, and the collector's address."""
    terms = fee and uint(fee[0], 2) + uint(fee[1], 8) + b"".join(fee[2][1:])
    grant = (
        account
        + text("t")
        + maybe(balance_cap, 8)
        + maybe(daily_cap, 8)
        + option(terms)
        + uint(issued, 8)
        + uint(last_day, 4)
    )
    return grant + signer + sign(grant)
