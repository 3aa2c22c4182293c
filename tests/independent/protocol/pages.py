"""Checks a page of notes against its tip."""

from dataclasses import dataclass

from tally.v1 import public_pb2 as api

from protocol.encoding import decode, require
from protocol.headers import BlockPath, Genesis, Header, NotePath, committed_header
from protocol.transactions import Output


@dataclass(frozen=True)
class ProvedNote:
    position: int
    output: Output
    path: NotePath


@dataclass(frozen=True)
class Page:
    tip: Header
    blocks: list[BlockPath]
    notes: list[ProvedNote]


def proved_page(genesis: Genesis, answer: api.NotesResponse) -> Page:
    tip = committed_header(genesis, answer.tip)
    blocks = [decode(BlockPath.read, block) for block in answer.blocks]
    headers = {block.header.height: block.under(tip) for block in blocks}
    paths = [decode(NotePath.read, note.path) for note in answer.notes]
    listed = [block.header.height for block in blocks]
    require(listed == sorted({path.height for path in paths}), "the blocks are not the notes'")
    notes = [
        ProvedNote(
            path.position(headers[path.height], note.commitment),
            Output(note.commitment, note.tag, note.sealed),
            path,
        )
        for note, path in zip(answer.notes, paths, strict=True)
    ]
    return Page(tip, blocks, notes)
