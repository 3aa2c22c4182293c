from typing import Any

from conftest import ShortRun

from main import judge


def test_the_promises_hold_through_every_local_fault(short_run: ShortRun) -> None:
    findings = judge(short_run.record, follow=False, processes=2)
    assert findings.violations() == {}
    assert short_run.crashed == []

    checked: dict[str, Any] = findings.figures
    assert checked["chain"]["eras"] > 2
    assert checked["client"]["forged"]
    scenarios = {"pay", "claim", "two devices", "near expiry", "old anchor", "chain", "replayed"}
    assert scenarios <= checked["client"]["committed"].keys()
    assert checked["payments_go_on"]["checked_s"] and checked["subscriptions"]
    ways = {"by unary", "by gRPC session", "by TLS session", "by datagram", "by replayed datagram"}
    assert ways <= checked["answers"].keys()
    assert checked["block_times"]["checked"]
    endings = {"committed", "never EXPIRED", "never NONCE_TAKEN", "never NOTE_SPENT", "no answer"}
    assert endings <= checked["answers"].keys()
