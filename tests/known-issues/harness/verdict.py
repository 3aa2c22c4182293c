"""Tells a bug that shows from a case that could not set up."""

import pytest


class BugShownError(Exception):
    """The only failure that a case is expected to have."""


def known(bug: str) -> pytest.MarkDecorator:
    """A case may also pass, since a race or a busy machine can hide its bug."""
    return pytest.mark.xfail(raises=BugShownError, reason=bug, strict=False)


def expect(is_right: object, finding: str) -> None:
    if not is_right:
        raise BugShownError(finding)
