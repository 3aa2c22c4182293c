"""Runs every check of the client's record against a replayed chain."""

from checks.answers import Answers
from checks.decoded import Decoded
from checks.faults import Faults
from checks.findings import Check, Findings
from checks.keys import check_block_proofs, check_removed_keys
from checks.links import check_replays, check_reply_ids, check_traffic
from checks.payments import check_passes, check_payments
from checks.progress import check_jobs_go_on, check_payments_go_on, check_subscriptions
from checks.replay import Chain
from checks.timing import check_timing, first_seen
from record import Copy, Record, Setting


def check_copies(chain: Chain, copies: list[Copy], findings: Findings) -> None:
    for copy in copies:
        if chain.digests[copy.height : copy.height + 1] != [copy.digest]:
            findings.add(Check.COPIES_AGREE, f"block {copy.height} at {copy.server}")
    for replica in (member.name for member in chain.charters[-1][1].replicas):
        served = {copy.height for copy in copies if copy.closing and copy.server == replica}
        if missing := set(range(len(chain.headers))) - served:
            said = f"{replica} did not serve {len(missing)} blocks, from {min(missing)}"
            findings.add(Check.EVERY_REPLICA_WHOLE, said)
    findings.figures["block_copies"] = len(copies)


def check_record(setting: Setting, chain: Chain, record: Record, findings: Findings) -> None:
    genesis = setting.genesis
    genesis.charter = chain.charters[-1][1]  # Every receipt must still hold under the last one.
    check_block_proofs(genesis, chain, findings)
    check_removed_keys(chain, findings)
    exchanges = [Decoded.of(exchange) for exchange in record.exchanges]
    seen = first_seen(exchanges, len(chain.headers))
    charters = [(seen[height], charter) for height, charter in chain.charters]
    faults = Faults(setting.nodes, charters, record, exchanges)
    answers = Answers(genesis, chain, exchanges, findings)
    for each in exchanges:
        answers.check(each)
    findings.figures["calls"] = len(exchanges)
    findings.figures["answers"] = dict(sorted(answers.seen.items()))
    check_timing(genesis, chain, exchanges, seen, faults, findings)
    check_payments_go_on(record.attempts, exchanges, faults, findings)
    check_jobs_go_on(genesis, chain, record.attempts, exchanges, seen, faults, findings)
    check_subscriptions(chain, exchanges, seen, faults, findings)
    check_traffic(record.traffic, findings)
    check_reply_ids(exchanges, record.strays, findings)
    check_replays(exchanges, findings)
    check_payments(genesis, chain, record.attempts, exchanges, findings)
    check_passes(exchanges, findings)
    check_copies(chain, record.copies, findings)
    for trouble in record.troubles:
        findings.add(Check.ALL_END, trouble.message)
