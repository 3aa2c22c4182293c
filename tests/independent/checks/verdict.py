"""Runs every check of the client's record against a replayed chain."""

from checks.answers import Answers
from checks.decoded import Decoded
from checks.faults import Faults
from checks.findings import Check, Findings
from checks.links import check_replays, check_reply_ids, check_traffic
from checks.payments import check_payments
from checks.progress import check_jobs_go_on, check_payments_go_on, check_subscriptions
from checks.replay import Chain
from checks.timing import check_timing, first_seen
from protocol.headers import Genesis
from record import Copy, Record, Setting


def check_copies(genesis: Genesis, chain: Chain, copies: list[Copy], findings: Findings) -> None:
    for copy in copies:
        if chain.digests[copy.height : copy.height + 1] != [copy.digest]:
            findings.add(Check.COPIES_AGREE, f"block {copy.height} at {copy.server}")
    for replica in (f"replica-{index}" for index in range(len(genesis.replicas))):
        served = {copy.height for copy in copies if copy.closing and copy.server == replica}
        if missing := set(range(len(chain.headers))) - served:
            said = f"{replica} did not serve {len(missing)} blocks, from {min(missing)}"
            findings.add(Check.EVERY_REPLICA_WHOLE, said)
    findings.figures["block_copies"] = len(copies)


def check_record(setting: Setting, chain: Chain, record: Record, findings: Findings) -> None:
    genesis = setting.genesis
    exchanges = [Decoded.of(exchange) for exchange in record.exchanges]
    faults = Faults(setting.nodes, record, exchanges)
    answers = Answers(genesis, chain, exchanges, findings)
    for each in exchanges:
        answers.check(each)
    findings.figures["calls"] = len(exchanges)
    findings.figures["answers"] = dict(sorted(answers.seen.items()))
    seen = first_seen(exchanges, len(chain.headers))
    check_timing(genesis, chain, exchanges, seen, faults, findings)
    check_payments_go_on(record.attempts, exchanges, faults, findings)
    check_jobs_go_on(genesis, chain, record.attempts, exchanges, seen, faults, findings)
    check_subscriptions(chain, exchanges, seen, faults, findings)
    check_traffic(record.traffic, findings)
    check_reply_ids(exchanges, record.strays, faults, findings)
    check_replays(exchanges, faults, findings)
    check_payments(genesis, chain, record.attempts, exchanges, findings)
    check_copies(genesis, chain, record.copies, findings)
    for trouble in record.troubles:
        findings.add(Check.ALL_END, trouble.message)
