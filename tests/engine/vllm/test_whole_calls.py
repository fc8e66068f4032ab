"""Whole tool calls that are reported as cut, since their ends cannot be read."""

import pytest

from tests.engine.vllm import test_dialects as dialects
from tests.engine.vllm.test_real_engine_paths import rig as rig


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Only known markers show who closed the call.")
async def test_a_whole_call_with_other_markers_is_run_after_a_stop_sequence(rig, monkeypatch):
    await dialects.test_after_a_stop_sequence_a_call_is_run_if_the_model_closed_it(
        rig,
        monkeypatch,
        dialects.MESSAGES,
        False,
        "[CALL]weather city=Oslo[/CALL] Done",
        "Done",
        '{"city":"Oslo"}',
        True,
    )
