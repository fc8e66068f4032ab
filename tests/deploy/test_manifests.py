import kubernetes_validate
import pytest

from lanternfall.cluster.store.placement import placement_warning
from lanternfall.config.loader import load_fleet
from lanternfall.protocol.node import starting_nodes, store_regions
from lanternfall.providers.kubernetes import read_places
from tests.deploy.manifests import DEPLOY, NEWEST_KUBERNETES, OLDEST_KUBERNETES, REGIONS, manifest, rendered


@pytest.mark.parametrize("version", [OLDEST_KUBERNETES, NEWEST_KUBERNETES])
def test_every_object_fits_the_strict_schema(version):
    objects = [*rendered("us-east"), manifest("eu-west", "StatefulSet", "controller")]
    assert {kubernetes_validate.validate(each, version, strict=True) for each in objects} == {version}
    with pytest.raises(kubernetes_validate.ValidationError):
        kubernetes_validate.validate(objects[-1] | {"speck": {}}, version, strict=True)


def test_the_regions_together_run_exactly_the_nodes_that_the_links_shares_allow_for():
    fleet, names = load_fleet(str(DEPLOY / "kubernetes/base/fleet.toml")), set()
    for region in REGIONS:
        for kind in ("scheduler", "gate", "controller"):
            spec = manifest(region, "StatefulSet", kind)["spec"]
            (option,) = (arg for arg in spec["template"]["spec"]["containers"][0]["args"] if "--name=" in arg)
            pattern, first = (
                option.removeprefix("--name=").replace("$(REGION)", region),
                spec.get("ordinals", {}).get("start", 0),
            )
            names |= {
                (pattern.replace("$(POD_NAME)", f"{kind}-{first + n}"), region)
                for n in range(spec["replicas"])
            }
    assert names == {(name, region) for name, _, region in starting_nodes(fleet) if "-pod-" not in name}
    assert store_regions(fleet) == list(REGIONS) == list(read_places(DEPLOY / "kubernetes/base/places.toml"))
    assert not placement_warning(fleet)


def test_the_job_publishes_again_only_if_it_has_written_nothing():
    """Otherwise it would bring back the keys that a later publication has revoked."""
    spec = manifest("us-east", "Job", "publish")["spec"]
    assert spec["template"]["spec"]["restartPolicy"] == "Never"
    assert spec["podFailurePolicy"]["rules"] == [
        {"action": "FailJob", "onExitCodes": {"operator": "NotIn", "values": [2]}}
    ]


def test_every_service_and_budget_selects_something():
    objects = rendered("us-east")
    templates = [
        o.get("template") or o["spec"]["template"]
        for o in objects
        if o["kind"] in ("PodTemplate", "StatefulSet")
    ]
    for each in objects:
        if each["kind"] in ("Service", "PodDisruptionBudget"):
            selector = each["spec"]["selector"].get("matchLabels", each["spec"]["selector"])
            assert any(selector.items() <= t["metadata"]["labels"].items() for t in templates), each


@pytest.mark.parametrize("region", REGIONS)
def test_each_store_node_is_told_the_links_shares_and_is_not_restarted_by_a_change_of_the_fleet(region):
    pod = manifest(region, "StatefulSet", "store")["spec"]["template"]["spec"]
    (container,) = pod["containers"]
    folders = {mount["name"]: mount["mountPath"] for mount in container["volumeMounts"]}
    assert f"--fleet={folders.get('fleet')}/fleet.toml" in container["args"]
    assert {"name": "fleet", "configMap": {"name": "fleet"}} in pod["volumes"]
    published = manifest("us-east", "ConfigMap", "fleet")["data"]
    assert manifest(region, "ConfigMap", "fleet")["data"] == published
