"""Pods that start before the store lists any scheduler."""

from random import Random

import pytest

from lanternfall.runtime.registry import visits
from lanternfall_lab.fuzz.starts import breaches_at_start


@pytest.mark.parametrize("seed", range(4))
def test_few_pods_stay_at_the_store_however_late_their_schedulers_are_and_all_find_one(seed):
    assert breaches_at_start(Random(seed)) == []


def test_the_check_notices_a_crowd(monkeypatch):
    monkeypatch.setattr(visits, "_STAYING_PODS", 10_000)
    assert "stayed at the store at once" in breaches_at_start(Random(1))[0]
