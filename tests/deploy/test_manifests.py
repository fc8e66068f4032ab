import kubernetes_validate
import pytest

from lanternfall.cluster.store.placement import placement_warning
from lanternfall.config.loader import load_fleet
from lanternfall.protocol.node import starting_nodes, store_regions
from lanternfall.providers.kubernetes_api import read_places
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
            assert any(selects(each["spec"]["selector"], template) for template in templates), each


def selects(selector, template):
    labels = template["metadata"]["labels"]
    if expressions := selector.get("matchExpressions"):
        return all(each["operator"] == "In" and labels[each["key"]] in each["values"] for each in expressions)
    return selector.get("matchLabels", selector).items() <= labels.items()


def test_every_container_uses_tls():
    objects = [o for o in rendered("us-east") if o["kind"] in ("PodTemplate", "StatefulSet", "Job")]
    assert len(objects) == 6
    for each in objects:
        (container,) = (each.get("template") or each["spec"]["template"])["spec"]["containers"]
        assert "LANTERNFALL_TLS" in [variable["name"] for variable in container.get("env", ())]


def test_a_regions_recorders_have_lasting_disks_on_separate_machines_and_are_evicted_one_at_a_time():
    hosts = [manifest("us-east", "StatefulSet", name)["spec"] for name in ("scheduler", "gate")]
    budgets = [each["spec"] for each in rendered("us-east") if each["kind"] == "PodDisruptionBudget"]
    (budget,) = [each for each in budgets if any(selects(each["selector"], h["template"]) for h in hosts)]
    assert budget["maxUnavailable"] == 1
    for host in hosts:
        assert [claim["metadata"]["name"] for claim in host["volumeClaimTemplates"]] == ["state"]
        apart = host["template"]["spec"]["affinity"]["podAntiAffinity"]
        (term,) = apart["requiredDuringSchedulingIgnoredDuringExecution"]
        assert all(selects(term["labelSelector"], other["template"]) for other in hosts)
        assert selects(budget["selector"], host["template"])


@pytest.mark.parametrize("region", REGIONS)
def test_each_store_node_is_told_the_links_shares_and_is_not_restarted_by_a_change_of_the_fleet(region):
    pod = manifest(region, "StatefulSet", "store")["spec"]["template"]["spec"]
    (container,) = pod["containers"]
    folders = {mount["name"]: mount["mountPath"] for mount in container["volumeMounts"]}
    assert f"--fleet={folders.get('fleet')}/fleet.toml" in container["args"]
    assert {"name": "fleet", "configMap": {"name": "fleet"}} in pod["volumes"]
    published = manifest("us-east", "ConfigMap", "fleet")["data"]
    assert manifest(region, "ConfigMap", "fleet")["data"] == published
