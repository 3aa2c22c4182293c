"""This implementation agrees with the worked examples in docs/vectors.json."""

import json
from pathlib import Path

from protocol.crypto import SealingKey, Signer
from protocol.encoding import decode, domain, named_hash, uint
from protocol.headers import REFERENCE, Genesis, Receipt, Reference
from protocol.proofs import PROVER_GRANT, Prover, decode_entry, revocation, signed_charter
from protocol.transactions import Address, Intent, Note, Witness, intent_id, transaction_id
from protocol.trees import EMPTY, list_root, with_leaves

VECTORS = json.loads((Path(__file__).parents[3] / "docs/vectors.json").read_text())
GENESIS = Genesis(VECTORS["genesis"]["json"])


def vector(group: str, name: str = "bytes") -> bytes:
    return bytes.fromhex(VECTORS[group][name])


def test_genesis() -> None:
    assert GENESIS.network == vector("genesis", "network")
    assert GENESIS.header.hash() == vector("genesis", "header_hash")


def test_intent_and_witness() -> None:
    intent, witness = (
        Intent.decode(vector("intent")),
        decode(Witness.read, vector("witness")),
    )
    assert intent.encode() == vector("intent")
    assert witness.encode() == vector("witness")
    assert intent_id(GENESIS.network, vector("intent")) == vector("intent", "id")
    assert witness.new.commitment(intent.account) == intent.new_commitment
    assert witness.anchor
    block = witness.blocks[0].under(witness.anchor)
    nullifiers = [
        note.nullifier(path.position(block, note.commitment()), GENESIS.era_size)
        for note, path in witness.inputs
    ]
    assert nullifiers == intent.nullifiers


def test_sealing() -> None:
    note, output = (
        decode(Note.read, vector("made_note")),
        Intent.decode(vector("intent")).outputs[0],
    )
    assert (
        Note.unseal(note.recipient, SealingKey(vector("secrets", "payee_sealing")), output) == note
    )
    ((_, tag),) = decode(Witness.read, vector("witness")).outputs
    key = SealingKey(vector("secrets", "payee_sealing")).public
    assert note.sealed_to(Address(GENESIS.network[:4], note.recipient, key, tag)) == output
    pool, sealed = SealingKey(vector("secrets", "pool")), vector("witness", "sealed")
    assert pool.unseal(domain("sealed witness"), vector("intent", "id"), sealed) == vector(
        "witness"
    )


def test_hold_and_change() -> None:
    hold, example = decode(Note.read, vector("hold")), VECTORS["hold"]
    assert hold.encode() == vector("hold")
    change, address = hold.change(example["position"], hold.amount - example["taken"])
    assert change.encode() == vector("hold", "change")
    intent = Intent.decode(vector("hold", "capture_intent"))
    assert intent.outputs == [change.sealed_to(address)]
    assert intent.nullifiers == [hold.nullifier(example["position"], GENESIS.era_size)]
    assert decode(Witness.read, vector("hold", "capture_witness")).new.balance == example["taken"]


def test_proof_and_entries() -> None:
    authority = Signer(vector("secrets", "authority"))
    prover = Prover(GENESIS, authority, PROVER_GRANT, Signer(vector("secrets", "prover")))
    reference = Reference(*REFERENCE.unpack(vector("transaction", "reference")))
    transaction = transaction_id(vector("intent", "id"), reference)
    assert transaction == vector("transaction", "id")
    assert prover.prove(transaction, timer=False).hex() == VECTORS["proof"]
    directive = vector("entries", "directive")
    assert revocation(GENESIS, authority, directive[2:34]) == directive
    entries = [decode_entry(GENESIS, vector("entries", name)) for name in ("batch", "directive")]
    assert all(entry.proof_holds for entry in entries)
    digests = b"".join(entry.digest for entry in entries)
    assert named_hash("entries", digests) == vector("entries", "hash")


def test_charter() -> None:
    charter = signed_charter(GENESIS, bytes.fromhex(VECTORS["charter"]))
    assert charter.may_follow(GENESIS.first_charter)
    assert charter.has_majority([1, 2], 7)
    assert not charter.has_majority([1, 2], 8)


def test_trees_and_receipt() -> None:
    spent = VECTORS["nullifier_tree"]
    tree = EMPTY
    for digest in map(bytes.fromhex, spent["digests"]):
        leaf = named_hash("spent", digest + uint(spent["spent_at"], 8))
        tree = with_leaves(tree, 0, {int.from_bytes(digest): leaf})
    assert tree[0] == vector("nullifier_tree", "root")
    assert list_root([*map(bytes.fromhex, VECTORS["receipt"]["leaves"])]) == vector(
        "receipt", "root"
    )
    header = decode(Receipt.read, vector("receipt")).check(GENESIS, vector("intent", "id"))
    assert header.hash() == vector("receipt", "header_hash")
