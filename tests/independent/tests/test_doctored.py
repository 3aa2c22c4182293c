"""Every check flags a real record that has been doctored to break its promise."""

import pickle
from dataclasses import replace

import doctored_answers  # noqa: F401
import doctored_chains  # noqa: F401
import doctored_progress  # noqa: F401
import pytest
from conftest import ShortRun
from doctoring import DOCTORS, Doctor, Run

from checks.findings import Check, Findings
from checks.replay import replay
from checks.verdict import check_record
from record import Record, Setting, read_blocks, read_funded


@pytest.fixture(scope="module")
def original(short_run: ShortRun) -> Run:
    folder = short_run.record
    setting, funded, blocks = Setting.load(folder), read_funded(folder), list(read_blocks(folder))
    chain = replay(setting, funded, blocks, Findings())
    return Run(setting, funded, blocks, Record.load(folder), chain)


@pytest.fixture(scope="module")
def undoctored(original: Run) -> Findings:
    findings = Findings()
    check_record(original.setting, original.chain, original.record, findings)
    return findings


@pytest.mark.parametrize(("check", "doctor"), DOCTORS, ids=[each.__name__ for _, each in DOCTORS])
def test_a_doctored_record_is_flagged(
    original: Run, undoctored: Findings, check: Check, doctor: Doctor
) -> None:
    blocks, record = pickle.loads(pickle.dumps((original.blocks, original.record)))
    run = replace(original, blocks=blocks, record=record)
    doctor(run)
    findings, chain = Findings(), run.chain
    if run.blocks != original.blocks:
        chain = replay(run.setting, run.funded, run.blocks, findings)
    if check not in findings.counts:
        check_record(run.setting, chain, run.record, findings)
    assert findings.counts[check] > undoctored.counts[check]


def test_every_check_has_a_doctored_record() -> None:
    assert {check for check, _ in DOCTORS} == set(Check)
