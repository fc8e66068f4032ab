import os
from collections import Counter

from lanternfall_lab.studies.one_cell import KernelTotals, _totals_of_process, figures_between


def totals(at_s, cpu_ms, packets, client_packets):
    kinds = {1: "scheduler", 2: "scheduler", 3: "pod", 4: "load generator"}
    processes = {pid: Counter(cpu_ns=each * 10**6, wake_ups=each) for pid, each in cpu_ms.items()}
    return KernelTotals(
        at_s, at_s / 10, kinds, processes, {"OutSegs": packets, "ActiveOpens": 0}, client_packets
    )


def test_the_products_figures_leave_out_the_load_generators_and_their_connections():
    first = totals(5, {1: 100, 3: 100, 4: 100}, 1000, {"kept": 50, "closed": 70})
    last = totals(7, {1: 300, 2: 100, 3: 600, 4: 300}, 4000, {"kept": 850, "new": 200})
    figures = figures_between(first, last, requests_per_s=50)
    assert (figures["scheduler_ms"], figures["product_ms"], figures["cores"]) == (3, 8, 0.5)
    assert (figures["packets"], figures["internal_packets"], figures["steal_share"]) == (30, 20, 0.1)
    assert figures["kinds"]["pod"] == {"cpu_ms": 5, "wake_ups": 5}


def test_a_process_is_charged_for_its_writes(tmp_path):
    before = _totals_of_process(os.getpid())
    for _ in range(5):
        (tmp_path / "file").write_text("x")
    spent = _totals_of_process(os.getpid()) - before
    assert spent["writes"] >= 5 and spent["cpu_ns"] > 0
