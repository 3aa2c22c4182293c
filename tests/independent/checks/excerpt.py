"""Builds the client's part of a chain that is too large to replay, from headers and proofs."""

from tally.v1 import public_pb2 as api

from checks.findings import Check, Findings
from checks.replay import ACCOUNT_VALUE, UNOPENED, Chain, Committed
from protocol.encoding import ZERO, Invalid, decode, require
from protocol.headers import (
    Genesis,
    NotePath,
    Receipt,
    SignedHeader,
    committed_header,
    proved_account,
)
from protocol.transactions import Intent, intent_id
from protocol.trees import GrowingList
from record import History, Setting, block_digest


def link_headers(genesis: Genesis, blocks: list[api.GetBlockResponse], findings: Findings) -> Chain:
    chain, tree = Chain(charters=[(0, genesis.first_charter)]), GrowingList()
    for height, block in enumerate(blocks):
        signed = decode(SignedHeader.read, block.header)
        header, expected = signed.header, genesis.header
        if height:
            expected = header._replace(
                height=height,
                parent=chain.hashes[-1],
                first_position=chain.headers[-1].end_position(),
                chain_root=tree.root(),
                clock_ms=max(header.clock_ms, chain.headers[-1].clock_ms + 1),
            )
        if header != expected:
            findings.add(Check.HEADER_FIELDS, f"block {height} does not follow its parent")
        chain.signed.append(signed)
        chain.headers.append(header)
        chain.hashes.append(header.hash())
        chain.digests.append(block_digest(block))
        tree.append(header.hash())
    return chain


def proved_commit(genesis: Genesis, chain: Chain, encoded: bytes) -> Committed:
    found = api.CommittedTransaction.FromString(encoded)
    name, intent = intent_id(genesis.network, found.intent), Intent.decode(found.intent)
    receipt = decode(Receipt.read, found.receipt)
    header, position = receipt.check(genesis, name), 0
    require(chain.holds(header), f"block {header.height} is not the chain's")
    if intent.outputs:
        path = decode(NotePath.read, found.first_note)
        position = path.position(header, intent.outputs[0].commitment)
    return Committed(name, intent, header.height, receipt.index, position)


def proved_history(genesis: Genesis, chain: Chain, history: History) -> list[Committed]:
    """It is whole if it leads without a gap from an unopened account to the proved state."""
    commits = [proved_commit(genesis, chain, each) for each in history.transactions]
    commitment, nonce, height = ZERO, 0, 0
    for done in commits:
        follows = done.intent.account, done.intent.old_commitment, done.intent.nonce - 1
        require(follows == (history.account, commitment, nonce), f"a break after nonce {nonce}")
        require(done.height >= height, f"nonce {nonce} committed after its child")
        commitment, nonce, height = done.intent.new_commitment, done.intent.nonce, done.height
    state = api.GetAccountResponse.FromString(history.state)
    tip = committed_header(genesis, state.tip)
    require(chain.holds(tip), f"block {tip.height} is not the chain's")
    value = proved_account(tip, history.account, state.proof) or UNOPENED
    require(value == ACCOUNT_VALUE.pack(commitment, nonce, height), "it ends in another state")
    return commits


def excerpt(
    setting: Setting,
    blocks: list[api.GetBlockResponse],
    histories: list[History],
    findings: Findings,
) -> Chain:
    chain, commits = link_headers(setting.genesis, blocks, findings), []
    for history in histories:
        try:
            commits += proved_history(setting.genesis, chain, history)
        except Invalid as error:
            findings.add(Check.ACCOUNT_CHAIN, f"{history.account.hex()}: {error}")
    for done in sorted(commits, key=lambda done: (done.height, done.index)):
        intent, place = done.intent, f"{done.id.hex()} in block {done.height}"
        if chain.headers[done.height].clock_ms > intent.deadline:
            findings.add(Check.PAST_DEADLINE, place)
        chain.committed[done.id] = done
        chain.accounts[intent.account].append(done)
        for nullifier in intent.nullifiers:
            if nullifier in chain.spent:
                findings.add(Check.SPENT_ONCE, place)
            chain.spent[nullifier] = done.height
        for position, output in enumerate(intent.outputs, done.first_position):
            chain.mailboxes[output.mailbox][position] = output
    minted = sum(done.intent.minted for done in commits)
    if (grown := chain.headers[-1].supply - chain.headers[0].supply) != minted:
        findings.add(Check.VALUE, f"the supply grew by {grown}, and the issuer minted {minted}")
    findings.figures["chain"] = {
        "blocks": len(chain.headers),
        "transactions": sum(header.transaction_count for header in chain.headers),
        "own_transactions": len(commits),
    }
    return chain
