"""Changes to the blocks, each of which breaks a promise."""

import os
from dataclasses import replace

from doctoring import Run, flagged_as

from checks.findings import Check
from protocol.encoding import decode, uint
from protocol.headers import SignedHeader
from protocol.proofs import RESTORED, REVOKE, UPGRADE, Batch, decode_entry
from protocol.transactions import Intent, Output, Witness


@flagged_as(Check.BLOCK_PROOF)
def a_minority_attests_a_block(run: Run) -> None:
    signed = decode(SignedHeader.read, run.blocks[5].header)
    run.blocks[5].header = replace(signed, attestations=signed.attestations[:1]).encode()


@flagged_as(Check.RECEIPT)
def a_receipted_transaction_reverts(run: Run) -> None:
    del run.blocks[run.last_claim().height].entries[:]


@flagged_as(Check.SPENT_ONCE)
def a_note_is_spent_again(run: Run) -> None:
    run.commit(run.next_intent()._replace(nullifiers=run.last_claim().intent.nullifiers))


@flagged_as(Check.ACCOUNT_CHAIN)
def an_account_forks(run: Run) -> None:
    run.commit(run.next_intent()._replace(old_commitment=os.urandom(32)))


@flagged_as(Check.FIRST_WINS)
def a_sound_transaction_is_rejected(run: Run) -> None:
    run.commit(run.next_intent(), age=60)
    run.blocks[-1].entries[-1].accepted = b"\0"


@flagged_as(Check.FIRST_WINS)
def a_payment_that_never_waited_overtakes_a_sound_rival(run: Run) -> None:
    run.commit(run.next_intent())
    run.blocks[-1].entries[-1].accepted = b"\0"
    winner = run.next_intent()._replace(new_commitment=os.urandom(32))
    run.commit(winner)
    run.record.attempts.append(replace(run.committed_attempts()[-1], intent=winner.encode()))


@flagged_as(Check.STATE_ROOTS)
def the_account_root_is_false(run: Run) -> None:
    run.change_header(account_root=run.chain.headers[0].account_root)


@flagged_as(Check.STATE_ROOTS)
def the_nullifier_root_is_false(run: Run) -> None:
    run.change_header(nullifier_root=run.chain.headers[run.last_claim().height - 1].nullifier_root)


@flagged_as(Check.HEADER_FIELDS)
def a_block_has_another_parent(run: Run) -> None:
    run.change_header(parent=run.chain.hashes[1])


@flagged_as(Check.HEADER_FIELDS)
def the_time_falls_by_only_a_minute(run: Run) -> None:
    run.change_header(time_ms=run.chain.headers[-2].time_ms - 60_000)


@flagged_as(Check.BLOCK_TIME)
def the_time_falls_though_the_clocks_are_right(run: Run) -> None:
    run.change_header(time_ms=run.chain.headers[-2].time_ms - 3_600_000)


@flagged_as(Check.TRANSACTION_ONCE)
def an_intent_commits_again_on_a_new_reference(run: Run) -> None:
    run.commit(run.last_claim().intent)


@flagged_as(Check.PAYMENT_ONCE)
def two_attempts_at_a_payment_commit(run: Run) -> None:
    *_, first, second = run.committed_attempts()
    second.payment = first.payment


@flagged_as(Check.NOT_LATE)
def reference_plus_61_commits(run: Run) -> None:
    run.commit(run.next_intent(), age=61)


@flagged_as(Check.PAST_DEADLINE)
def an_intent_commits_a_millisecond_late(run: Run) -> None:
    intent = run.next_intent()
    run.commit(intent._replace(deadline=intent.deadline - 1))


@flagged_as(Check.CHAIN_CLOCK)
def the_chain_clock_leaps_with_no_restart(run: Run) -> None:
    run.change_header(clock_ms=run.chain.headers[-1].clock_ms + (1 << 40))


@flagged_as(Check.CHAIN_CLOCK)
def the_chain_clock_stands_still(run: Run) -> None:
    run.change_header(clock_ms=run.chain.headers[-2].clock_ms)


@flagged_as(Check.BLOCK_PACE)
def a_promised_interval_is_not_kept(run: Run) -> None:
    run.change_header(
        len(run.blocks) - 100, interval_ms=8 * run.setting.genesis.shortest_interval_ms
    )


@flagged_as(Check.HEADER_FIELDS)
def the_interval_stretches_ninefold(run: Run) -> None:
    run.change_header(interval_ms=9 * run.setting.genesis.shortest_interval_ms)


@flagged_as(Check.HEADER_FIELDS)
def a_header_hides_a_restore(run: Run) -> None:
    run.direct(-1, RESTORED + uint(1, 8))


@flagged_as(Check.VERSION)
def an_upgrade_does_not_happen(run: Run) -> None:
    run.direct(-2, UPGRADE + uint(3, 1) + uint(len(run.blocks) - 1, 8))


@flagged_as(Check.VERSION)
def version_1_commits_after_the_upgrade(run: Run) -> None:
    run.commit(run.next_intent()._replace(version=1, reference=run.chain.headers[-2].reference()))


@flagged_as(Check.ACCOUNT_CHAIN)
def a_child_commits_without_its_parent(run: Run) -> None:
    parent = run.next_intent()
    run.commit(parent._replace(nonce=parent.nonce + 1))


@flagged_as(Check.ACCOUNT_CHAIN)
def a_payment_and_its_cancel_both_commit(run: Run) -> None:
    run.commit(run.next_intent())
    run.commit(run.next_intent()._replace(outputs=[], new_commitment=os.urandom(32)))


@flagged_as(Check.STRANGER_ORDERED)
def a_strangers_job_reaches_the_log(run: Run) -> None:
    run.commit(Intent.decode(min(run.built("stranger's job"))))
    run.blocks[-1].entries[-1].accepted = b"\0"


@flagged_as(Check.NO_FORGERY)
def a_note_lands_in_anothers_mailbox(run: Run) -> None:
    stray = Output(os.urandom(32), min(run.setting.mailboxes), b"")
    run.commit(run.next_intent()._replace(outputs=[stray]))


@flagged_as(Check.ENTRY_PROOF)
def a_batch_has_a_false_signature(run: Run) -> None:
    served = run.blocks[run.last_claim().height].entries[0]
    served.entry = served.entry[:-64] + bytes(64)


@flagged_as(Check.LEDGER_RULES)
def a_revoked_gateway_commits(run: Run) -> None:
    entries = [served.entry for block in run.blocks for served in block.entries]
    decoded = (decode_entry(run.setting.genesis, entry) for entry in entries)
    batch = next(each for each in decoded if isinstance(each, Batch))
    run.direct(1, REVOKE + batch.gateway)


@flagged_as(Check.ALL_CLAIMED)
def a_note_is_never_claimed(run: Run) -> None:
    del run.blocks[run.last_claim().height :]


@flagged_as(Check.VALUE)
def a_balance_grows_by_itself(run: Run) -> None:
    attempt = run.committed_attempts()[-1]
    witness = decode(Witness.read, attempt.witness)
    richer = witness.new._replace(balance=witness.new.balance + 1)
    attempt.witness = replace(witness, new=richer).encode()


@flagged_as(Check.VALUE)
def the_supply_grows_by_itself(run: Run) -> None:
    run.change_header(supply=run.chain.headers[-1].supply + 1)
