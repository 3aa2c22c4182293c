"""Changes that break a promise about charters or controls."""

from dataclasses import replace

from doctoring import Run, flagged_as
from tally.v1 import public_pb2 as api

from checks.findings import Check
from protocol.encoding import ZERO, decode, option, uint
from protocol.headers import SignedHeader
from protocol.proofs import AMEND, CEILING, CHARTER, CONTROL, DIRECTIVE, FREEZE, REQUIRE_PERMITS


def control(run: Run, body: bytes) -> None:
    run.direct(-1, CONTROL + uint(2**64 - 1, 8) + body)


@flagged_as(Check.CONTROLS_HOLD)
def a_frozen_account_pays(run: Run) -> None:
    control(run, FREEZE + run.next_intent().account)
    run.commit(run.next_intent())


@flagged_as(Check.CONTROLS_HOLD)
def a_mint_passes_the_ceiling(run: Run) -> None:
    control(run, CEILING + option(uint(run.chain.headers[-1].supply, 8)))
    run.commit(run.next_intent()._replace(minted=1))


@flagged_as(Check.CONTROLS_HOLD)
def an_account_opens_with_no_permit(run: Run) -> None:
    control(run, REQUIRE_PERMITS + b"\1")
    run.commit(run.next_intent()._replace(account=ZERO, nonce=1, old_commitment=ZERO))


@flagged_as(Check.STOPPED_IS_TRUE)
def an_account_is_falsely_called_frozen(run: Run) -> None:
    claims = run.built("old anchor")
    with run.answer(lambda each: each.asked == "prove" and each.intent in claims) as each:
        each.reply.refusal.CopyFrom(api.Refusal(cause=api.Refusal.FROZEN, retry_after_ms=1))
        each.exchange.status = ""


def last_charter(run: Run) -> api.BlockEntry:
    entries = run.blocks[run.chain.charters[-1][0]].entries
    kinds = DIRECTIVE + CHARTER, DIRECTIVE + AMEND
    return next(each for each in entries if each.entry.startswith(kinds))


def end_first_keys_at(run: Run, height: int) -> None:
    first, served = run.chain.charters[-1][1].key_sets[0], last_charter(run)
    assert first.last_height
    ended = first.keys + option(uint(first.last_height, 8))
    served.entry = served.entry.replace(ended, first.keys + option(uint(height, 8)))


@flagged_as(Check.BLOCK_PROOF)
def a_charter_spoils_old_receipts(run: Run) -> None:
    end_first_keys_at(run, 5)


@flagged_as(Check.REMOVED_KEY)
def a_removed_key_still_counts(run: Run) -> None:
    end_first_keys_at(run, 10**9)


@flagged_as(Check.REMOVED_KEY)
def a_removed_key_attests_a_new_block(run: Run) -> None:
    signed = decode(SignedHeader.read, run.blocks[-1].header)
    everyone = [(key, bytes(64)) for key in range(len(run.chain.charters[-1][1].replica_keys))]
    run.blocks[-1].header = replace(signed, attestations=everyone).encode()


@flagged_as(Check.NEWEST_CHARTER)
def a_gateway_hides_the_charter(run: Run) -> None:
    changed = run.chain.charters[1][0]
    with run.answer(lambda each: each.reply.genesis.height > changed) as each:
        each.reply.genesis.charter = b""
