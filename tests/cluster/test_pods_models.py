"""Which model a simulated pod of `up` runs when it restarts after models have been published."""

import asyncio
from dataclasses import replace
from types import SimpleNamespace

import msgspec
import pytest

from lanternfall.cluster import pods
from lanternfall.config.catalog import catalog_of
from lanternfall.config.loader import load_fleet, with_models
from lanternfall.config.settings import Settings, SettingsStatus
from lanternfall.protocol.node import ClusterConfig
from lanternfall_lab.workloads.compose import STAND_IN

TWO, THREE = (with_models(load_fleet("laptop"), count) for count in (2, 3))


def setup_with(published, state):
    """`up` began with two models, and the newest publication has serial 9."""
    settings = Settings(9, "", (), published.objectives, catalog=catalog_of(published))
    return SimpleNamespace(
        config=ClusterConfig(TWO, b"secret", STAND_IN.alphabet),
        layout=SimpleNamespace(nodes=["a node"]),
        state=state,
        secret=b"secret",
        published=msgspec.msgpack.encode(settings),
        settings_serial=0,
    )


def test_a_pod_of_the_fleet_file_restarts_with_its_own_model_after_another_is_added(tmp_path):
    for name, model in TWO.starting_models.items():
        config = asyncio.run(pods.starting_config(setup_with(THREE, tmp_path), name, ""))
        assert (config.pod_model, len(config.fleet.model_named)) == (model.name, 3)


@pytest.mark.parametrize(("own_serials", "restarts_at"), [([9], 9), ([5, 5, 5, 10], 10)])
def test_a_pod_does_not_restart_for_a_model_that_only_its_own_older_settings_list(
    tmp_path, monkeypatch, own_serials, restarts_at
):
    monkeypatch.setattr(pods, "_CHECK_MODEL_S", 0.001)
    setup, serials, seen, stops = setup_with(TWO, tmp_path), iter(own_serials), [], []
    pod = SimpleNamespace(
        config=replace(setup.config, fleet=THREE, pod_model="model-2"), model=TWO.default_model
    )

    def status():
        seen.append(next(serials))
        return SettingsStatus(seen[-1])

    asyncio.run(pods.restart_for_another_model(pod, setup, status, lambda _: stops.append(seen[-1])))
    assert stops == [restarts_at]
