"""List trees and sparse trees: their roots and their proofs."""

from bisect import bisect_left
from collections.abc import Sequence
from dataclasses import dataclass
from hashlib import sha256
from typing import Any

from protocol.encoding import ZERO, Reader, named_hash, require


def inner(left: bytes, right: bytes) -> bytes:
    return sha256(left + right).digest()


def list_root(leaves: Sequence[bytes]) -> bytes:
    level = list(leaves)
    while len(level) > 1:
        odd = level[-1:] if len(level) % 2 else []
        level = [*map(inner, level[::2], level[1::2]), *odd]
    return level[0] if level else ZERO


def root_by_path(leaf: bytes, index: int, length: int, path: Sequence[bytes]) -> bytes:
    require(index < length, "the index is past the list's end")
    siblings = list(reversed(path))
    while length > 1:
        if index ^ 1 < length:
            require(bool(siblings), "the path is too short")
            leaf = inner(siblings.pop(), leaf) if index & 1 else inner(leaf, siblings.pop())
        index, length = index // 2, (length + 1) // 2
    require(not siblings, "the path is too long")
    return leaf


class GrowingList:
    """A list tree that is only appended to, kept as its full subtrees."""

    def __init__(self) -> None:
        self._peaks: list[bytes] = []
        self._length = 0

    def append(self, leaf: bytes) -> None:
        carry = self._length
        while carry & 1:
            leaf, carry = inner(self._peaks.pop(), leaf), carry >> 1
        self._peaks.append(leaf)
        self._length += 1

    def root(self) -> bytes:
        root = self._peaks[-1] if self._peaks else ZERO
        for peak in reversed(self._peaks[:-1]):
            root = inner(peak, root)
        return root


@dataclass(frozen=True)
class SparseKind:
    leaf_name: str
    value_size: int


ACCOUNTS = SparseKind("account leaf", 48)
SPENT = SparseKind("spent", 8)


def read_sparse_proof(reader: Reader, kind: SparseKind, key: bytes) -> tuple[bytes, bytes | None]:
    """The root that a SparseProof leads to, and the key's value under it."""
    siblings = reader.hashes()
    leaf = reader.option(lambda rest: rest.take(32 + kind.value_size))
    require(len(siblings) <= 256, "the proof is deeper than a key is long")
    way = int.from_bytes(key) >> (256 - len(siblings))
    node = ZERO
    if leaf is not None:
        require(int.from_bytes(leaf[:32]) >> (256 - len(siblings)) == way, "the leaf is elsewhere")
        node = named_hash(kind.leaf_name, leaf)
    for sibling in reversed(siblings):
        node = inner(sibling, node) if way & 1 else inner(node, sibling)
        way >>= 1
    return node, leaf[32:] if leaf is not None and leaf[:32] == key else None


# (hash,) if empty, (hash, key) for one leaf, or (hash, left, right). Bare tuples, because a long
# run holds tens of millions of them.
Subtree = tuple[Any, ...]
EMPTY: Subtree = (ZERO,)


def with_leaves(tree: Subtree, depth: int, leaves: dict[int, bytes]) -> Subtree:
    """Sets the leaf hashes of keys that all belong under `tree`, which is `depth` bits down."""
    return _update(tree, 255 - depth, sorted(leaves), leaves) if leaves else tree


def _update(node: Subtree, bit: int, keys: list[int], leaves: dict[int, bytes]) -> Subtree:
    key = keys[0]
    if len(node) == 3:
        _, left, right = node
    elif len(keys) == 1 and (len(node) == 1 or node[1] == key):
        return leaves[key], key
    elif len(node) == 2 and node[1] >> bit & 1:
        left, right = EMPTY, node
    else:
        left, right = node, EMPTY
    if key >> bit & 1:
        right = _update(right, bit - 1, keys, leaves)
    elif not keys[-1] >> bit & 1:
        left = _update(left, bit - 1, keys, leaves)
    else:
        middle = bisect_left(keys, (key >> bit | 1) << bit)
        left = _update(left, bit - 1, keys[:middle], leaves)
        right = _update(right, bit - 1, keys[middle:], leaves)
    return sha256(left[0] + right[0]).digest(), left, right


def joined(left: Subtree, right: Subtree) -> Subtree:
    if len(left) + len(right) <= 3:
        return max(left, right, key=len)
    return inner(left[0], right[0]), left, right
