"""A member's own client, which builds a ruled account's transactions by hand."""

import json
import os

from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from harness.program import tally
from labs.common import need
from labs.ruled import address_of, derive, seed_of, verdict
from protocol.crypto import SealingKey, context_for, first_owner
from protocol.encoding import domain, named_hash, option, sequence, uint
from protocol.transactions import AccountState, Intent, Note, Output, Witness, intent_id

POWERS = {"till": 0, "pay": 1, "govern": 2}
NONE, EMPTY = b"\0", bytes(4)


def new_member():
    """Its phrase and its key."""
    phrase = json.loads(tally("wallet", "--json", "member", "new").stdout)["phrase"]
    return phrase, first_owner(derive(seed_of(phrase), b"member"))


def policy_file(roles):
    """Each role is a name, a power and keys, all of which must agree."""
    listed = [
        {
            "name": name,
            "power": power,
            "keys": [f"ed25519:{it.public.hex()}" for it in keys],
            "threshold": len(keys),
        }
        for name, power, *keys in roles
    ]
    return json.dumps({"roles": listed, "recovery_delay_seconds": 1})


def encode_role(name, power, *keys):
    listed = sequence([b"\0" + it.public for it in keys])
    return uint(len(name), 4) + name.encode() + bytes([POWERS[power]]) + listed + uint(len(keys), 3)


class MemberClient:
    """It signs with the first key of the role at `place`, and is the first to act under the policy.
    Every member's file has the sealing and record secrets. Here they come from the phrase."""

    def __init__(self, caller, owner, roles, place):
        self.caller, self.own, self.place = caller, address_of(owner.address), place
        self.account, self.key, self.count = self.own.account, roles[place][2], len(roles)
        first, self.nonce = derive(seed_of(owner.phrase), b"generation", b"\0"), os.urandom(12)
        self.sealing = SealingKey(derive(first, b"sealing"))
        self.secret = derive(derive(first, b"record", self.account), b"transaction", self.nonce)
        encoded = sequence([encode_role(*it) for it in roles])
        self.policy = self.own.sealing_key + self.own.tag + uint(1000, 8) + encoded + NONE

    def counters(self, sent):
        return uint(0, 4) + uint(sent, 8) + uint(0, 8) + NONE

    def rules(self, sent, transactions):
        usage = [bytes(12)] * self.count
        usage[self.place] = uint(sent, 8) + uint(transactions, 4)
        return self.policy + self.counters(sent) + sequence(usage)

    def state(self, rules, additions, *rest):
        state = AccountState(named_hash("rules", rules + additions), *rest)
        if not additions:
            return state, state.commitment(self.account)
        fields = state.owner + uint(state.nonce, 8) + uint(state.balance, 8) + state.salt
        return state, named_hash("ruled state", self.account + fields)

    async def read(self, height):
        """The state that the policy has left in that block."""
        asked = {"min_height": height, "account": self.account, "block": height}
        page = (await self.caller.call(get_transactions=asked)).transactions
        intent = Intent.decode(page.transactions[-1].intent)
        sealed = intent.record[2 : 2 + int.from_bytes(intent.record[:2], "little")]
        checked = self.sealing.unseal(domain("sealed record"), intent.new_commitment, sealed)
        self.additions = checked.partition(self.policy)[2].removeprefix(EMPTY * 2)
        rest = intent.nonce, int.from_bytes(checked[16:24], "little"), checked[:16]
        self.old, self.commitment = self.state(self.rules(0, 0), self.additions, *rest)
        need(self.commitment == intent.new_commitment, "the state was not rebuilt")

    def record(self, commitment, checked, orders):
        seed = named_hash("record seed", self.own.sealing_key + commitment + checked)
        context = context_for(self.own.sealing_key, domain("sealed record"), seed)
        sealed, cipher = context.seal(commitment, checked), AESGCM(derive(self.secret, b"cipher"))
        annex = self.nonce + cipher.encrypt(self.nonce, b"\2" + bytes(8) + orders, None)
        return uint(len(sealed), 2) + sealed + annex

    async def send(self, orders, *, made=(), page=None, stamp=None, approval=None, upgrade=None):
        """`orders` go in the annex. It pays the notes and addresses in `made`, claims the last
        note of `page`, or sets the policy again with an `upgrade`."""
        genesis, tip, salt = self.caller.genesis, await self.caller.tip(), os.urandom(16)
        sent, claimed, blocks = sum(note.amount for note, _ in made), [], []
        spent, positions = [stamp] if stamp else [], []
        if page:
            note, found, block = self.last_of(page)
            claimed, blocks, positions = [(note, found.path)], [block], [uint(found.position, 8)]
            spent = [note.nullifier(found.position, genesis.era_size)]
        balance = self.old.balance - sent + sum(note.amount for note, _ in claimed)
        policy = option(upgrade and self.policy)
        additions = bytes(8) + upgrade + NONE if upgrade else self.additions
        rest = self.old.nonce + 1, balance, salt
        new, commitment = self.state(self.rules(sent, 1), additions, *rest)

        checked = salt + uint(balance, 8) + self.counters(sent) + bytes([1, self.place])
        checked += uint(sent, 8) + bytes(8) + policy + sequence(positions) + EMPTY + additions
        record = self.record(commitment, checked, orders)
        outputs = [note.sealed_to(to) for note, to in made]
        while len(record) > 256 + 16 * len(spent) + 320 * len(outputs):
            start, place = salt + self.account + uint(self.old.nonce, 8), uint(len(outputs), 2)
            derived = [named_hash("derived", start + it + place) for it in (b"\0", b"\1")]
            outputs.append(Output(derived[0], derived[1][:8], b""))
        head = 2, genesis.network[:4], self.account, new.nonce, self.commitment, commitment
        intent = Intent(*head, tip.clock_ms + 60_000, 0, spent, outputs, record).encode()
        id, anchor = intent_id(genesis.network, intent), page and page.tip

        tags = [(note, to.tag) for note, to in made]
        witness = Witness(self.old, new, anchor, blocks, claimed, tags, self.key.sign(id)).encode()
        witness += b"\3" + option(self.rules(0, 0)) + bytes([1, self.place, 0]) + option(approval)
        witness += policy + uint(0, 4) + EMPTY + sequence([to.sealing_key for _, to in made])
        witness += option(self.additions or None) + option(upgrade) + EMPTY
        pool = bytes.fromhex(genesis.json["parameters"]["pool"])
        sealed = context_for(pool, domain("sealed witness")).seal(id, witness)
        job = {"intent": intent, "sealed_witness": sealed, "anchor_height": page and anchor.height}
        said = await verdict(self.caller, job)
        need(said[0] == "committed", f"the transaction was answered {said}")

    def last_of(self, page):
        found = page.notes[-1]
        block = next(it for it in page.blocks if it.header.height == found.path.height)
        return Note.unseal(self.account, self.sealing, found.output), found, block
