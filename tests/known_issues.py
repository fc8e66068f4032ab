"""Marks the tests of the bugs in `docs/known-issues.md`."""

import pytest

known_issue = pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")


def failing(*values):
    """A case that shows a bug. The other cases of its test are its controls."""
    return pytest.param(*values, marks=known_issue)
