"""What the chart and join-regions.sh make of an operator's values and arguments. No pod runs."""

import json
import os
import subprocess

import pytest
import yaml

from lanternfall.config.engines import flags_in
from lanternfall.engine.vllm.launch import flags_among, flags_listed
from lanternfall.providers.kubernetes_api import Place
from tests.deploy.manifests import DEPLOY
from tests.kubernetes.control_plane import control_plane
from tests.kubernetes.rig import PROGRAMS

VALUES = {"image": "lanternfall:1", "models": [{"name": "chat", "folder": "chat"}]}


def regions(**abroad) -> dict:
    home = {"name": "us", "stores": ["store-0.us"], "networks": ["10.1.0.0/16"], "guests": 4}
    other = home | {"name": "eu", "stores": [], "networks": ["10.2.0.0/16"]}
    home["kubernetes"], other["kubernetes"] = ({"server": f"https://{name}.example"} for name in ("us", "eu"))
    return {"region": "us", "links": {"rtt_ms": 80, "reserved_gbps": 5}, "regions": [home, other | abroad]}


def pool(**keys) -> dict:
    return {"pods": {"pools": [{"name": "l4", "market": "spot"} | keys]}}


def render(values: dict) -> subprocess.CompletedProcess:
    command = [PROGRAMS / "helm", "template", DEPLOY / "helm", "--values=-"]
    return subprocess.run(command, input=json.dumps(VALUES | values), text=True, capture_output=True)


def objects(values: dict, kind: str) -> dict[str, dict]:
    done = render(values)
    assert not done.returncode, done.stderr
    return {o["metadata"]["name"]: o for o in yaml.safe_load_all(done.stdout) if o and o["kind"] == kind}


@pytest.mark.parametrize(
    ("values", "cause"),
    [
        (pool(name=4090), "pools/0/name"),
        (pool(name="g5.xlarge"), "pools/0/name"),
        (pool(name="a\n  namespace: other"), "pools/0/name"),
        (pool(engine={"nodeselector": {}}), "nodeselector"),
        (pool(engine={"args": ["--kv-cache-dtype", "fp8"]}), "can change replies"),
        (pool(engine={"args": ["--mm-processor-kwargs", '{"max_pixels": 9}']}), "can change replies"),
        (pool(engine={"args": ["--a-flag-of-the-future"]}), "can change replies"),
        (pool(engine={"env": {"VLLM_ENFORCE_STRICT_TOOL_CALLING": "0"}}), "can change replies"),
        (pool(market="reserved", pods=12), "raise `pods.max`"),
        ({"pods": {"notices": "AWS"}}, "pods/notices"),
        ({"pods": {"spotNodes": {"spot": True}}}, "spotNodes/spot"),
        ({"discovery": {"selector": {"app": "vllm"}, "keySecret": {"name": "key"}}}, "keySecret"),
        (regions(name=False), "regions/1/name"),  # As YAML reads `no`.
        (regions(name="us"), "us twice"),
        (regions() | {"controller": {"replicas": 3}}, "one controller at most"),
        (regions(schedulers=1, gates=1) | {"region": "eu", "discovery": {"selector": {"a": "b"}}}, "three"),
        (regions(stores=["a:4222", "b:4222"]), "stores/0"),
        (regions(networks=["10.2.0.0"]), "networks/0"),
        (regions(kubernetes={"server": "http://eu.example"}), "kubernetes/server"),
        (regions(kubernetes={"server": "https://eu.example", "namepsace": "a"}), "namepsace"),
    ],
)
def test_a_wrong_value_is_refused_before_anything_is_installed(values, cause):
    assert cause in render(values).stderr


def test_a_region_may_have_every_key_of_a_kubernetes_table():
    schema = json.loads((DEPLOY / "helm/values.schema.json").read_text())
    table = schema["properties"]["regions"]["items"]["properties"]["kubernetes"]
    assert set(table["propertyNames"]["enum"]) == set(Place.__struct_fields__)


def test_a_pools_settings_replace_the_models():
    own = {"resources": {"limits": {"amd.com/gpu": 1}}, "nodeSelector": {"gpu": "mi300"}}
    templates = objects(pool(engine=own) | {"engine": {"nodeSelector": {"cuda": "yes"}}}, "PodTemplate")
    (spec,) = [each["template"]["spec"] for name, each in templates.items() if name.endswith(".l4")]
    assert {"resources": spec["initContainers"][-1]["resources"], "nodeSelector": spec["nodeSelector"]} == own


def test_the_jobs_run_where_the_store_does():
    values = {"steady": {"nodeSelector": {"pool": "system"}, "tolerations": [{"operator": "Exists"}]}}
    store = objects(values, "StatefulSet")["store"]["spec"]["template"]["spec"]
    for job in objects(values, "Job").values():
        for key in "nodeSelector", "tolerations", "affinity":
            assert job["spec"]["template"]["spec"][key] == store[key]


def test_other_regions_reach_the_agents_at_any_port_and_the_rest_only_at_ours():
    policies = objects(regions() | {"discovery": {"selector": {"app": "vllm"}}}, "NetworkPolicy")
    abroad = [{"ipBlock": {"cidr": "10.2.0.0/16"}}]
    assert policies["discovery"]["spec"]["podSelector"]["matchLabels"]["role"] == "discovery"
    assert policies["discovery"]["spec"]["ingress"] == [{"from": abroad}]
    (rule,) = [each for each in policies["lanternfall"]["spec"]["ingress"] if each["from"] == abroad]
    assert [each["port"] for each in rule["ports"]] == [7000, 8000, 4222, 6222]
    assert "discovery" not in objects(regions(), "NetworkPolicy")


def test_joining_again_drops_no_region_and_a_region_may_be_left_alone(tmp_path):
    with control_plane(PROGRAMS, tmp_path, "us") as plane:
        env = {"KUBECONFIG": str(tmp_path / "kubeconfig"), "PATH": f"{PROGRAMS}:{os.defpath}"}

        def join(*places: str) -> subprocess.CompletedProcess:
            command = [DEPLOY / "join-regions.sh", *places]
            return subprocess.run(command, env=env | {"HOME": str(tmp_path)}, text=True, capture_output=True)

        def joined() -> set[str]:
            return {file.partition(".")[0] for file in plane.get("secret", "access")["data"]}

        assert "repeated: us" in join("us=us/us", "us=us/eu").stderr
        assert "repeated: us/us" in join("us=us/us", "eu=us/us").stderr
        assert not join("us=us/us", "eu=us/eu").returncode
        secret = plane.get("secret", "lanternfall")["data"]
        assert "joined to eu" in join("us=us/us", "ap=us/ap").stderr
        assert joined() == {"us", "eu"}
        assert "does not name api.ap.svc" in join("us=us/us", "eu=us/eu", "ap=us/ap").stderr
        assert joined() == {"us", "eu", "ap"}

        alone = VALUES | regions() | {"regions": regions()["regions"][:1]}
        done = plane.run("helm", "install", "test", str(DEPLOY / "helm"), "--values=-", stdin=alone)
        assert not done.returncode, done.stderr
        assert plane.get("secret", "lanternfall")["data"] == secret


def test_an_agent_is_told_its_engines_variables_by_their_digests():
    env = {"VLLM_OF_THE_FUTURE": "a secret", "VLLM_API_KEY": "a key", "VLLM_BATCH_INVARIANT": 1}
    args = ["--max-model-len", "-1", "-O3", "--no-enable-prefix-caching"]
    values = {"engine": {"env": env, "args": ["--dtype=half"]}} | pool(engine={"args": args})
    seen = flags_among(["--dtype=half"], environment={name: str(value) for name, value in env.items()})
    for template in objects(values, "PodTemplate").values():
        (url,) = [
            each for each in template["template"]["spec"]["containers"][0]["args"] if "--engine=" in each
        ]
        assert flags_listed(flags_in(url)) == seen != flags_among(["--dtype=half"])
        assert "secret" not in url and "KEY" not in url


def test_pools_that_differ_in_a_flag_may_agree_on_that_of_any_running_engine(tmp_path):
    def running(name: str, *args: str) -> dict:
        model = VALUES["models"][0]
        engine = {"name": "engine", "image": "vllm", "args": [f"--model=/models/{model['folder']}", *args]}
        return {
            "apiVersion": "v1",
            "kind": "Pod",
            "metadata": {"name": name, "annotations": {"lanternfall/model": model["name"]}},
            "spec": {"initContainers": [engine], "containers": [{"name": "agent", "image": "agent"}]},
        }

    def refusal(*args: str) -> str:
        command = ("install", "test", str(DEPLOY / "helm"), "--values=-", "--dry-run=server")
        return plane.run("helm", *command, stdin=VALUES | {"engine": {"args": args}}).stderr

    flag, ready = (
        "--load-format=runai_streamer",
        {"status": {"conditions": [{"type": "Ready", "status": "True"}]}},
    )
    with control_plane(PROGRAMS, tmp_path, "us") as plane:
        plane.kubectl("create", "namespace", "us")
        plane.kubectl("create", "serviceaccount", "default")
        for name, args in {"one": [flag], "other": []}.items():
            plane.kubectl("create", "--filename=-", stdin=running(name, *args))
            plane.kubectl("patch", "pod", name, "--subresource=status", f"--patch={json.dumps(ready)}")
        assert "a new name" in refusal("--max-logprobs=5")
        assert refusal(flag) == refusal() == ""
