"""Whole networks under `tally bench`."""

from pathlib import Path

import pytest

from harness.bench import Run
from harness.verdict import expect, known


@known("record-9")
@pytest.mark.cores(16)
def test_neither_of_two_equally_slow_dispatchers_is_left(tmp_path: Path) -> None:
    Run(
        tmp_path,
        f"--data={tmp_path}/data",
        wallets=100_000,
        rate="[[0, 2500], [20, 2500]]",
        payer_skew=[],
        payee_skew=[],
        give_up_s=12,
        provers="[300, 300, 300]",
        fault=['{ at_s = 1, role = "coordinator", action = "slow_link" }'] * 2,
    )
    left = sum(it.read_text().count("left a dispatcher") for it in tmp_path.glob("data/logs/*"))
    expect(not left, f"gateways left a dispatcher {left} times")


@known("record-10")
def test_a_background_listener_leaves_a_silent_gateway(tmp_path: Path) -> None:
    run = Run(
        tmp_path,
        wallets=2000,
        rate="[[0, 5], [20, 5]]",
        listening=20,
        background_share=1,
        payer_skew=[],
        payee_skew=["[1000, 20, 1]"],
        claim=[],
        provers="[2, 2, 2]",
        fault=['{ at_s = 5, role = "front_door", action = "pause" }'],
    )
    paid = [it for it in run.rows("payments") if it["receipt_ms"]]
    assert paid
    unheard = sum(not it["noticed_ms"] for it in paid)
    expect(not unheard, f"{unheard} of {len(paid)} payments were unheard of 20 s later")


@known("record-10")
@pytest.mark.cores(8)
def test_outcomes_come_in_time_when_the_gateways_links_are_full(tmp_path: Path) -> None:
    run = Run(
        tmp_path,
        wallets=30_000,
        rate="[[0, 2000], [8, 2000]]",
        reads_per_payment=6,
        payer_skew=[],
        payee_skew=[],
        give_up_s=4,
        provers="[200, 200, 200]",
        fault=['{ at_s = 1, role = "front_door", action = "slow_link" }'] * 2,
    )
    late = len(run.rows("unresolved"))
    expect(not late, f"{late} outcomes came late")
