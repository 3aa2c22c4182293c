"""The bugs in docs/known-issues.md are those that have tests."""

import importlib
import re
from collections import Counter
from pathlib import Path

from test_scripts import SCRIPTS, SETTINGS

HERE = Path(__file__).parent
ROOT = HERE.parents[1]
RUST_TEST = re.compile(r"\[test\]\((.*?)\)")


def known_issues() -> list[tuple[str, str]]:
    page = (ROOT / "docs/known-issues.md").read_text()
    return re.findall(r"^\| ([a-z]+-\d+) \| (.*)", page, re.MULTILINE)


def test_the_cases_are_those_that_the_page_names() -> None:
    modules = [importlib.import_module(path.stem) for path in HERE.glob("test_*.py")]
    cases = [case for it in modules for name, case in vars(it).items() if name.startswith("test_")]
    marks = [mark for case in cases for mark in getattr(case, "pytestmark", [])]
    with_cases = {mark.kwargs["reason"] for mark in marks if mark.name == "xfail"}
    named = [
        bug
        for bug, text in known_issues()
        if "has no test" not in text and not RUST_TEST.search(text)
    ]
    assert sorted(named) == sorted(with_cases | SCRIPTS.keys())


def test_each_script_has_a_name_of_its_own_and_each_setting_a_script() -> None:
    assert len(SCRIPTS) == len(list(HERE.glob("scripts/*.py")))
    assert SETTINGS.keys() <= SCRIPTS.keys()


def test_the_rust_tests_that_are_expected_to_fail_are_those_that_the_page_links() -> None:
    links = Counter(path for _, text in known_issues() for path in RUST_TEST.findall(text))
    marked = {
        f"../{path.relative_to(ROOT)}": count
        for path in ROOT.glob("crates/**/*.rs")
        if (count := path.read_text().count("#[should_panic"))
    }
    assert dict(links) == marked
