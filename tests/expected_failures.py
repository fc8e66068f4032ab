"""An expected failure must fail, with the exception that it names, and in the test itself."""

from collections.abc import Generator

import pytest


def _is_loose(mark: pytest.Mark) -> bool:
    return not mark.kwargs.get("strict") or mark.kwargs.get("raises") in (None, Exception, BaseException)


@pytest.hookimpl(tryfirst=True)  # Before a skip, so that a machine which lacks some program notices too.
def pytest_runtest_setup(item: pytest.Item) -> None:
    if any(map(_is_loose, item.iter_markers("xfail"))):
        pytest.fail("An xfail mark needs strict=True, and raises= with the exception.", pytrace=False)


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_makereport(
    call: pytest.CallInfo[None],
) -> Generator[None, pytest.TestReport, pytest.TestReport]:
    """A mark would otherwise excuse a cluster that did not start, or a node's exception that is found later."""
    report = yield
    error = call.excinfo and call.excinfo.value
    if hasattr(report, "wasxfail") and (call.when != "call" or isinstance(error, pytest.xfail.Exception)):
        del report.wasxfail
        report.outcome = "failed"
    return report
