"""An excerpt of the short run's chain agrees with its replay, and a false one is flagged."""

from dataclasses import replace

import pytest
from conftest import ShortRun
from doctoring import Run
from tally.v1 import public_pb2 as api
from test_doctored import loaded

from checks.decoded import Decoded
from checks.excerpt import excerpt
from checks.findings import Check, Findings
from checks.replay import Committed
from protocol.headers import NotePath, Receipt
from protocol.proofs import Batch, decode_entry
from protocol.transactions import Intent
from protocol.trees import list_root
from record import History


def path_to(index: int, leaves: list[bytes]) -> list[bytes]:
    starts = {
        1 << level: (index >> level ^ 1) << level for level in range(len(leaves).bit_length())
    }
    return [list_root(leaves[at : at + size]) for size, at in starts.items() if at < len(leaves)]


def with_proofs(run: Run, done: Committed) -> bytes:
    ids, notes = [], []
    for served in run.blocks[done.height].entries:
        if isinstance(batch := decode_entry(run.setting.genesis, served.entry), Batch):
            for index, (name, intent, *_) in enumerate(batch.transactions):
                if int.from_bytes(served.accepted, "little") >> index & 1:
                    ids.append(name)
                    notes += [output.commitment for output in Intent.decode(intent).outputs]
    note = done.first_position - run.chain.headers[done.height].first_position
    receipt = Receipt(run.chain.signed[done.height], done.index, path_to(done.index, ids))
    return api.CommittedTransaction(
        intent=done.intent.encode(),
        receipt=receipt.encode(),
        first_note=NotePath(done.height, note, path_to(note, notes)).encode(),
    ).SerializeToString()


@pytest.fixture(scope="module")
def longest(short_run: ShortRun) -> tuple[Run, History]:
    """The longest history whose end the client had proved."""
    run = loaded(short_run.record)
    run.setting.genesis.charter = run.chain.charters[-1][1]  # The short run changes its replicas.

    def commits(each: Decoded) -> list[Committed]:
        all_of_them = run.chain.accounts[each.call.get_account.account]
        return [done for done in all_of_them if done.height <= each.reply.account.height]

    exchanges = map(Decoded.of, run.record.exchanges)
    read = max((x for x in exchanges if x.answered == "account"), key=lambda x: len(commits(x)))
    proved = [with_proofs(run, done) for done in commits(read)]
    state = read.reply.account.SerializeToString()
    return run, History(read.call.get_account.account, state, proved)


def test_an_excerpt_holds_what_the_replay_found(longest: tuple[Run, History]) -> None:
    (run, history), findings = longest, Findings()
    chain = excerpt(run.setting, run.blocks, [history], findings)
    assert findings.counts.keys() <= {Check.VALUE}  # The issuer's history is left out.
    assert chain.headers == run.chain.headers
    replayed = run.chain.accounts[history.account][: len(history.transactions)]
    assert replayed and list(chain.committed) == [done.id for done in replayed]
    assert chain.spent.items() <= run.chain.spent.items()
    for mailbox in chain.mailboxes.keys() & run.setting.mailboxes:
        assert chain.mailboxes[mailbox].items() <= run.chain.mailboxes[mailbox].items()


@pytest.mark.parametrize("kept", [slice(1, None), slice(-1)], ids=["first", "last"])
def test_a_missing_transaction_is_flagged(longest: tuple[Run, History], kept: slice) -> None:
    (run, history), findings = longest, Findings()
    shorter = replace(history, transactions=history.transactions[kept])
    excerpt(run.setting, run.blocks, [shorter], findings)
    assert findings.counts[Check.ACCOUNT_CHAIN] == 1


def test_a_missing_block_is_flagged(longest: tuple[Run, History]) -> None:
    (run, _), findings = longest, Findings()
    excerpt(run.setting, run.blocks[:5] + run.blocks[6:], [], findings)
    assert findings.counts[Check.HEADER_FIELDS]
