"""The promises about changes of replicas and keys."""

from checks.findings import Check, Findings
from checks.replay import Chain
from protocol.encoding import Invalid
from protocol.headers import Genesis


def check_block_proofs(genesis: Genesis, chain: Chain, findings: Findings) -> None:
    """Under the last charter, so no change may have spoilt an old block's proof."""
    for signed in chain.signed:
        try:
            signed.committed(genesis)
        except Invalid as error:
            findings.add(Check.BLOCK_PROOF, f"block {signed.header.height}: {error}")


def check_removed_keys(chain: Chain, findings: Findings) -> None:
    """A change that has ended leaves no way for an old key to help prove a later block."""
    ordered_at, charter = chain.charters[-1]
    removed = {*range(len(charter.replica_keys))} - {member.key for member in charter.replicas}
    for each in charter.key_sets:
        if removed & {*each.keys} and each.counts_at(len(chain.headers) - 1):
            findings.add(Check.REMOVED_KEY, f"the keys {[*each.keys]} still prove new blocks")
    for signed in chain.signed[ordered_at + 1 :]:
        height = signed.header.height
        counted = {key for each in charter.key_sets if each.counts_at(height) for key in each.keys}
        if late := {key for key, _ in signed.attestations} & (removed - counted):
            findings.add(Check.REMOVED_KEY, f"the keys {late} attest block {height}")
    findings.figures["keys"] = {
        "replicas_by_charter": [len(each.replicas) for _, each in chain.charters],
        "removed_keys": len(removed),
        "pool_keys": len({each.pool for _, each in chain.charters}),
    }
