"""This implementation agrees with the worked examples in docs/vectors.json."""

import json
from pathlib import Path

from protocol.crypto import SealingKey, Signer
from protocol.encoding import decode, domain, named_hash, uint
from protocol.headers import Genesis, Receipt
from protocol.proofs import PROVER_GRANT, Prover, decode_entry, revocation
from protocol.transactions import Note, Statement, Witness, transaction_id
from protocol.trees import EMPTY, list_root, with_leaves

VECTORS = json.loads((Path(__file__).parents[3] / "docs/vectors.json").read_text())
GENESIS = Genesis(VECTORS["genesis"]["json"])


def vector(group: str, name: str = "bytes") -> bytes:
    return bytes.fromhex(VECTORS[group][name])


def test_genesis() -> None:
    assert GENESIS.network == vector("genesis", "network")
    assert GENESIS.header.hash() == vector("genesis", "header_hash")


def test_statement_and_witness() -> None:
    statement, witness = (
        Statement.decode(vector("statement")),
        decode(Witness.read, vector("witness")),
    )
    assert statement.encode() == vector("statement")
    assert witness.encode() == vector("witness")
    assert transaction_id(GENESIS.network, vector("statement")) == vector("statement", "id")
    assert witness.new.commitment(statement.account) == statement.new_commitment
    block = witness.blocks[0].under(witness.reference)
    nullifiers = [
        note.nullifier(path.position(block, note.commitment()), GENESIS.era_size)
        for note, path in witness.inputs
    ]
    assert nullifiers == statement.nullifiers


def test_sealing() -> None:
    note, output = (
        decode(Note.read, vector("made_note")),
        Statement.decode(vector("statement")).outputs[0],
    )
    assert (
        Note.unseal(note.recipient, SealingKey(vector("secrets", "payee_sealing")), output) == note
    )
    pool, sealed = SealingKey(vector("secrets", "pool")), vector("witness", "sealed")
    assert pool.unseal(domain("sealed witness"), vector("statement", "id"), sealed) == vector(
        "witness"
    )


def test_proof_and_entries() -> None:
    authority = Signer(vector("secrets", "authority"))
    prover = Prover(GENESIS, authority, PROVER_GRANT, Signer(vector("secrets", "prover")))
    assert prover.prove(vector("statement", "id"), timer=False).hex() == VECTORS["proof"]
    directive = vector("entries", "directive")
    assert revocation(GENESIS, authority, directive[2:34]) == directive
    entries = [decode_entry(GENESIS, vector("entries", name)) for name in ("batch", "directive")]
    assert all(entry.proof_holds for entry in entries)
    digests = b"".join(entry.digest for entry in entries)
    assert named_hash("entries", digests) == vector("entries", "hash")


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
    header = decode(Receipt.read, vector("receipt")).check(GENESIS, vector("statement", "id"))
    assert header.hash() == vector("receipt", "header_hash")
