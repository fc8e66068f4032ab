import subprocess
import sys
from pathlib import Path

CASES = """
import pytest
strict = pytest.mark.xfail(strict=True, raises=AssertionError)

@pytest.fixture
def starts(): assert False
@pytest.fixture
def stops():
    yield
    assert False

@strict
def test_sound(): assert False
@strict
def test_passes(): pass
@strict
def test_raises_another(): raise KeyError
@strict
def test_cannot_start(starts): pass
@strict
def test_cannot_stop(stops): assert False
@pytest.mark.xfail(strict=True)
def test_names_none(): assert False
@pytest.mark.xfail(raises=AssertionError)
def test_may_pass(): assert False
def test_excuses_itself(): pytest.xfail()
"""


def test_only_a_strict_failure_with_its_named_exception_is_expected(tmp_path, monkeypatch):
    monkeypatch.delenv("PYTEST_ADDOPTS", raising=False)
    (tmp_path / "test_cases.py").write_text(CASES)
    command = [sys.executable, "-m", "pytest", "-p", "tests.expected_failures", "--tb=no", "-rfE", tmp_path]
    lines = subprocess.run(command, cwd=Path(__file__).parents[1], capture_output=True, text=True).stdout
    failed = {line.partition("::test_")[2].split()[0] for line in lines.splitlines() if "::test_" in line}
    assert failed == {
        "passes",
        "raises_another",
        "cannot_start",
        "cannot_stop",
        "names_none",
        "may_pass",
        "excuses_itself",
    }
