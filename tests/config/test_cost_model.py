from pytest import approx

from lanternfall.config.cost_model import Profile
from lanternfall.config.objectives import Objectives
from lanternfall_lab.limits import ttft_limit_s

POD = Profile()


def test_a_cold_prefill_follows_the_formula():
    assert POD.prefill_s(6000) == approx((20.47 + 0.07696 * 6000 + 1.701e-6 * 6000 * 3000) / 1000)


def test_work_is_the_same_however_it_is_chunked():
    assert POD.work_s(1000, 500) + POD.work_s(3000, 1500) == approx(POD.work_s(4000, 500))


def test_a_decode_step_follows_the_formula():
    assert POD.step_s(100, 600_000) == approx((23.36 + 0.06814 * 100 + 1.668e-5 * 600_000) / 1000)


def test_the_ttft_slo_is_half_a_second_and_twice_the_cold_prefill():
    assert ttft_limit_s(POD, 6000) == Objectives().ttft_s(POD, 6000) == approx(1.5257, abs=1e-4)
