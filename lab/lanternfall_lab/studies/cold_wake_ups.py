"""Times one small piece of Python in a loop, and then as many processes run it after sleeping.

    taskset -c 0-3 python -m lanternfall_lab.studies.cold_wake_ups

The ratio says how much of a node's CPU time is this machine's price for waking. See journal/what-sleeping-costs.md.
"""

import pprint
import time
import tomllib
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context
from statistics import fmean

_PROCESSES, _PERIOD_S, _ROUNDS = 96, 0.1, 30


def _work() -> None:
    pprint.pformat(tomllib.loads("[t]\na = 1.5\nb = ['x', 'y']\n"))


def _cpu_us(start_s: float, period_s: float) -> float:
    """Returns the CPU time of one round. With no period, it never sleeps between rounds."""
    for _ in range(_ROUNDS):
        _work()
    began_s = time.process_time()
    for turn in range(_ROUNDS):
        if (wait_s := start_s + turn * period_s - time.monotonic()) > 0:
            time.sleep(wait_s)
        _work()
    return 1e6 * (time.process_time() - began_s) / _ROUNDS


def main() -> None:
    print(f"In a loop: {_cpu_us(0.0, 0.0):.0f} µs")
    for together in (1, 8, 24, _PROCESSES):
        start_s = time.monotonic() + 2
        starts_s = [start_s + (n - n % together) / _PROCESSES * _PERIOD_S for n in range(_PROCESSES)]
        with ProcessPoolExecutor(_PROCESSES, get_context("fork")) as pool:
            times_us = pool.map(_cpu_us, starts_s, [_PERIOD_S] * _PROCESSES)
            print(f"After a sleep, with {together} waking at once: {fmean(times_us):.0f} µs")


if __name__ == "__main__":
    main()
