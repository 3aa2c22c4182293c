"""Recomputes the sparse roots of every block, in processes that each own a range of keys."""

import gc
import multiprocessing
from collections import defaultdict, deque
from concurrent.futures import Future, ProcessPoolExecutor
from hashlib import sha256

from checks.findings import Check, Findings
from protocol.encoding import domain, named_hash
from protocol.headers import Genesis, Header
from protocol.trees import ACCOUNTS, EMPTY, SPENT, Subtree, joined, list_root, with_leaves

ACCOUNT_TREE = -1
"""Other trees go by their era."""
Changes = dict[int, list[bytes]]
"""For each tree, its new leaves in order: the key, then the value."""
MOST_BLOCKS_AHEAD = 64


class Shard:
    """The subtree of each tree under one prefix of `bits` bits."""

    def __init__(self, bits: int) -> None:
        self._bits = bits
        self._trees: dict[int, Subtree] = {}

    def apply(self, changes: Changes) -> dict[int, Subtree]:
        """Returns each subtree without its children."""
        for tree, leaves in changes.items():
            prefix = domain((ACCOUNTS if tree == ACCOUNT_TREE else SPENT).leaf_name)
            hashes = {int.from_bytes(leaf[:32]): sha256(prefix + leaf).digest() for leaf in leaves}
            self._trees[tree] = with_leaves(self._trees.get(tree, EMPTY), self._bits, hashes)
        return {tree: (top[0], *[None] * (len(top) - 1)) for tree, top in self._trees.items()}


_this_process: list[Shard] = []


def _start(bits: int) -> None:
    gc.disable()  # Trees have no cycles, and tracing them would take most of the time.
    _this_process.append(Shard(bits))


def _apply(changes: Changes) -> dict[int, Subtree]:
    return _this_process[0].apply(changes)


class StateRoots:
    def __init__(self, genesis: Genesis, findings: Findings, shard_bits: int) -> None:
        self._genesis = genesis
        self._findings = findings
        self._shift = 8 - shard_bits
        context = multiprocessing.get_context("spawn")
        self._shards = [
            ProcessPoolExecutor(1, context, _start, (shard_bits,)) for _ in range(1 << shard_bits)
        ]
        self._under_way: deque[tuple[Header, list[Future[dict[int, Subtree]]]]] = deque()

    def add_block(self, header: Header, changes: Changes) -> None:
        parts: list[Changes] = [defaultdict(list) for _ in self._shards]
        for tree, leaves in changes.items():
            for leaf in leaves:
                parts[leaf[0] >> self._shift][tree].append(leaf)
        work = [shard.submit(_apply, part) for shard, part in zip(self._shards, parts, strict=True)]
        self._under_way.append((header, work))
        if len(self._under_way) > MOST_BLOCKS_AHEAD:
            self._compare_oldest()

    def finish(self) -> None:
        while self._under_way:
            self._compare_oldest()
        for shard in self._shards:
            shard.shutdown()

    def _compare_oldest(self) -> None:
        header, work = self._under_way.popleft()
        shards = [future.result() for future in work]

        def root(tree: int) -> bytes:
            level = [shard.get(tree, EMPTY) for shard in shards]
            while len(level) > 1:
                level = list(map(joined, level[::2], level[1::2]))
            return bytes(level[0][0])

        if root(ACCOUNT_TREE) != header.account_root:
            self._findings.add(Check.STATE_ROOTS, f"the account root of block {header.height}")
        eras = [named_hash("era", root(era)) for era in range(self._genesis.era_count(header))]
        if list_root(eras) != header.nullifier_root:
            self._findings.add(Check.STATE_ROOTS, f"the nullifier root of block {header.height}")
