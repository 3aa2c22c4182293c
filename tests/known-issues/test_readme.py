import importlib
import re
from pathlib import Path

HERE = Path(__file__).parent


def test_the_known_issues_are_the_bugs_that_have_cases() -> None:
    readme = (HERE / "../../README.md").read_text()
    section = readme.split("\n## Known issues\n")[1].split("\n## ")[0]
    rows = re.findall(r"^\| ([a-z]+-\d+) \| (.*)", section, re.MULTILINE)
    modules = [importlib.import_module(path.stem) for path in HERE.glob("test_*.py")]
    marks = [
        mark
        for module in modules
        for case in vars(module).values()
        for mark in getattr(case, "pytestmark", [])
    ]
    with_cases = {mark.kwargs["reason"] for mark in marks if mark.name == "xfail"}
    assert sorted(bug for bug, text in rows if "has no case" not in text) == sorted(with_cases)
