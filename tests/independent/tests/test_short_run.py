from typing import Any

import pytest
from conftest import ShortRun

from checks.findings import Check, Findings


@pytest.mark.parametrize("check", Check, ids=[check.name for check in Check])
def test_a_promise_holds_through_every_local_fault(findings: Findings, check: Check) -> None:
    assert findings.examples[check] == [], check.value


def test_the_run_tried_everything(short_run: ShortRun, findings: Findings) -> None:
    assert short_run.crashed == []

    checked: dict[str, Any] = findings.figures
    assert checked["chain"]["eras"] > 2
    assert short_run.only_in_store
    assert checked["keys"]["removed_keys"] > 1 and checked["keys"]["pool_keys"] > 1
    stops = {"refused FROZEN", "refused OVER_CEILING", "refused NO_PERMIT"}
    assert stops <= checked["answers"].keys()
    assert checked["client"]["forged"]
    assert checked["answers"]["get_note_positions"]
    assert checked["passes"]["true"] and checked["passes"]["false_and_turned_away"]
    scenarios = {"pay", "claim", "two devices", "near expiry", "old anchor", "chain", "replayed"}
    scenarios |= {"hold", "capture"}
    assert scenarios <= checked["client"]["committed"].keys()
    assert (
        checked["payments_go_on"]["checked_s"] and checked["subscriptions"] and checked["replays"]
    )
    ways = {"by unary", "by gRPC session", "by TLS session", "by datagram"}
    assert ways <= checked["answers"].keys()
    assert checked["block_times"]["checked"]
    endings = {"committed", "never EXPIRED", "never NONCE_TAKEN", "never NOTE_SPENT", "no answer"}
    assert endings <= checked["answers"].keys()
