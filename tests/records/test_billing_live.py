"""On real processes, the exported totals are the sum of the final look-ups, though settlers are killed."""

import csv
import json
import os
import signal
import subprocess
import sys
from collections import Counter
from functools import partial

import psutil
import pytest
from msgspec.structs import replace

from lanternfall.client import connect
from tests.cluster.live import eventually, fetch, named, small_fleet

pytestmark = pytest.mark.live
MESSAGES = [{"role": "user", "content": "Say it again. " * 100}]
COLUMNS = ("requests", "prompt_tokens", "cached_tokens", "completion_tokens")


def command(cluster, *arguments):
    whole = [sys.executable, "-m", "lanternfall", *arguments, "--state", cluster.state]
    return subprocess.run(whole, capture_output=True, text=True, check=True).stdout


def sum_of_outcomes(outcomes):
    totals = Counter()
    for usage in (each["usage"] for each in outcomes if not each.get("waived")):
        hit = usage["prompt_tokens_details"]["cached_tokens"] or 0
        totals.update(
            dict(zip(COLUMNS, (1, usage["prompt_tokens"], hit, usage["completion_tokens"]), strict=True))
        )
    return totals


def sum_of_rows(rows):
    return Counter({name: sum(int(row[name]) for row in rows) for name in COLUMNS})


def test_totals_are_the_sum_of_the_final_outcomes_though_every_settler_is_killed(start_cluster):
    cluster = start_cluster(small_fleet(regions=1))
    url = cluster.nodes("scheduler")[0].url

    def ask(count):
        with connect([url], cluster.api_key) as client:
            return [
                client.chat.completions.create(model="lanternfall", messages=MESSAGES, max_tokens=3).id
                for _ in range(count)
            ]

    def final(request_id):
        outcome = json.loads(fetch(cluster, f"{url}/v1/requests/{request_id}", key=cluster.api_key))
        return outcome["final"] and outcome

    def exported():
        return json.loads(fetch(cluster, f"{url}/v1/usage", key=cluster.api_key))["data"]

    ids = ask(3)
    eventually(exported)
    ids += ask(3)
    eventually(lambda: final(ids[-1]))  # It is probably not yet in a checkpoint.
    settlers = json.loads(command(cluster, "status", "--json", "--seconds", "0.1"))["settlers"]
    assert settlers
    for name in settlers:
        os.kill(named(cluster, name).pid, signal.SIGKILL)
    ids += ask(3)

    outcomes = [eventually(lambda each=each: final(each)) for each in ids]
    assert {(each["tenant"], each["model"]) for each in outcomes} == {("default", "lanternfall")}
    eventually(lambda: sum_of_rows(exported())["requests"] >= len(ids))
    assert sum_of_rows(exported()) == sum_of_outcomes(outcomes)
    assert json.loads(command(cluster, "usage", "--json")) == exported()
    assert sum_of_rows(list(csv.DictReader(command(cluster, "usage").splitlines()))) == sum_of_outcomes(
        outcomes
    )
    assert json.loads(command(cluster, "usage", "--json", "--tenant", "nobody")) == []


@pytest.mark.parametrize("max_pods", [10, 1000])
def test_only_a_large_fleet_settles_in_processes_of_their_own_which_come_back(start_cluster, max_pods):
    fleet = small_fleet(regions=1)
    cluster = start_cluster(replace(fleet, regions=(replace(fleet.regions[0], max_pods=max_pods),)))
    url = cluster.nodes("scheduler")[0].url

    def bill_one_more(count):
        with connect([url], cluster.api_key) as client:
            client.chat.completions.create(model="lanternfall", messages=MESSAGES, max_tokens=3)
        usage = partial(fetch, cluster, f"{url}/v1/usage", key=cluster.api_key)
        eventually(lambda: sum_of_rows(json.loads(usage())["data"])["requests"] == count)

    def settlers():
        by_node = json.loads(command(cluster, "status", "--json", "--seconds", "0.1"))["settlers"]
        return (
            sorted(each["partition"] for some in by_node.values() for each in some) == [0, 1, 2, 3]
            and by_node
        )

    bill_one_more(1)
    hosts = [psutil.Process(named(cluster, name).pid) for name in eventually(settlers)]
    children = [child for host in hosts for child in host.children()]
    assert len(children) == (len(hosts) if max_pods == 1000 else 0)
    if children:
        for child in children:
            child.kill()
        bill_one_more(2)
        frozen = [child for host in hosts for child in host.children()]
        for child in frozen:
            child.suspend()
        eventually(lambda: not any(child.is_running() for child in frozen))
        bill_one_more(3)
        (orphan,) = hosts[0].children()
        hosts[0].kill()
        eventually(lambda: not orphan.is_running() or orphan.status() == psutil.STATUS_ZOMBIE)
