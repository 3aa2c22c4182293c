"""Every check flags a real record that has been doctored to break its promise."""

import gc
import multiprocessing
import os
import pickle
from collections.abc import Iterator
from concurrent.futures import Future, ProcessPoolExecutor
from dataclasses import replace
from functools import cache
from pathlib import Path

import doctored_answers  # noqa: F401
import doctored_chains  # noqa: F401
import doctored_holds  # noqa: F401
import doctored_keys  # noqa: F401
import doctored_progress  # noqa: F401
import pytest
from conftest import ShortRun
from doctoring import DOCTORS, Run

from checks.findings import Check, Findings
from checks.replay import replay
from checks.verdict import check_record
from record import Record, Setting, read_blocks, read_funded

MOST_PROCESSES = 6


@cache
def loaded(folder: Path) -> Run:
    setting, funded, blocks = Setting.load(folder), read_funded(folder), list(read_blocks(folder))
    chain = replay(setting, funded, blocks, Findings())
    run = Run(setting, funded, blocks, Record.load(folder), chain)
    gc.freeze()
    return run


def violations(folder: Path, doctor_index: int) -> int:
    """Of that doctor's check. It runs in a process of the pool."""
    original, (check, doctor) = loaded(folder), DOCTORS[doctor_index]
    blocks, record = pickle.loads(pickle.dumps((original.blocks, original.record)))
    setting = replace(original.setting, nodes=dict(original.setting.nodes))
    run = replace(original, setting=setting, blocks=blocks, record=record)
    doctor(run)
    findings, chain = Findings(), run.chain
    if run.blocks != original.blocks:
        chain = replay(run.setting, run.funded, run.blocks, findings)
    if check not in findings.counts:
        check_record(run.setting, chain, run.record, findings)
    return findings.counts[check]


@pytest.fixture(scope="module")
def doctored(short_run: ShortRun) -> Iterator[list[Future[int]]]:
    processes = min(len(os.sched_getaffinity(0)), MOST_PROCESSES)
    with ProcessPoolExecutor(processes, multiprocessing.get_context("spawn")) as pool:
        yield [pool.submit(violations, short_run.record, index) for index in range(len(DOCTORS))]


@pytest.mark.parametrize("index", range(len(DOCTORS)), ids=[each.__name__ for _, each in DOCTORS])
def test_a_doctored_record_is_flagged(
    doctored: list[Future[int]], findings: Findings, index: int
) -> None:
    assert doctored[index].result() > findings.counts[DOCTORS[index][0]]


def test_every_check_has_a_doctored_record() -> None:
    assert {check for check, _ in DOCTORS} == set(Check)
