import json

import pytest
from msgspec import inspect

from lanternfall.config.errors import InputError
from lanternfall.config.fleet import Fleet
from lanternfall.config.loader import BUILT_IN, load_fleet, with_shed

LAPTOP = BUILT_IN["laptop"].read_text()

MISTAKES = {
    "not TOML": ('name = "laptop"', "name = ", "line 3"),
    "a misspelt key": ("decode_pods = 2", "decode_pod = 2", "unknown field `decode_pod`"),
    "a negative count": ("schedulers = 2", "schedulers = -1", r"regions\[0\].schedulers"),
    "a region twice": ('name = "eu-west"', 'name = "us-east"', "lists us-east twice"),
    "a link to nowhere": ('to = "eu-west"', 'to = "mars"', r"links\[0\]` must join two"),
    "a missing link": ('{ from = "us-east", to = "eu-west"', "#", "none from us-east to eu-west"),
    "an unknown profile": ('cloud = "aws"', 'cloud = "aws"\ndecode_profile = "big"', "names no profile: big"),
    "a quota below the start": ('cloud = "aws"', 'cloud = "aws"\nmax_pods = 1', "max_pods` is below"),
    "an even store": ('name = "laptop"', 'name = "laptop"\nstores = 2', "must be odd"),
    "a trial without end": ("links =", "sizing.surge_trial_s = inf\nlinks =", "surge_trial_s`"),
    "an infinite weight": ("links =", 'tenants = [{ name = "a", weight = inf }]\nlinks =', "weight`"),
    "too many streams to encode": (
        "links =",
        f'tenants = [{{ name = "a", max_streams = {2**70} }}]\nlinks =',
        "max_streams`",
    ),
    "a second tenant with the cluster's key": (
        "links =",
        'tenants = [{ name = "a" }, { name = "b", has_cluster_key = true }]\nlinks =',
        r"tenants\[1\].has_cluster_key`",
    ),
    "a share above 1": ("links =", "objectives.shed = 2\nlinks =", "objectives.shed`"),
    "an objective that is no number": ("links =", "objectives.tpot_ms = nan\nlinks =", "objectives.tpot_ms`"),
    "a TPOT below one step": ("links =", "objectives.tpot_ms = 20\nlinks =", "tpot_ms` must be above 23.36"),
    "a tenant's impossible TTFT": (
        "links =",
        'tenants = [{ name = "a", objectives.ttft_base_ms = 100 }]\nlinks =',
        r"tenants\[0\].objectives.ttft_base_ms` must be above 300",
    ),
    "a server with many lanes": (
        "links =",
        'profiles.default.engine = "server"\nlinks =',
        "default.lanes` must",
    ),
}


@pytest.mark.parametrize(("right", "wrong", "complaint"), MISTAKES.values(), ids=MISTAKES)
def test_a_mistake_is_named(right, wrong, complaint, tmp_path):
    path = tmp_path / "fleet.toml"
    path.write_text(LAPTOP.replace(right, wrong, 1))
    with pytest.raises(InputError, match=complaint):
        load_fleet(str(path))


def test_every_number_in_a_fleet_file_has_bounds():
    def unbounded(kind, path):
        is_number = isinstance(kind, inspect.IntType | inspect.FloatType)
        if is_number and ((kind.ge is None and kind.gt is None) or kind.le is None):
            yield path
        for field in getattr(kind, "fields", ()):
            yield from unbounded(field.type, f"{path}.{field.name}")
        inner = (getattr(kind, name, None) for name in ("item_type", "value_type"))
        for each in filter(None, (*getattr(kind, "types", ()), *inner)):
            yield from unbounded(each, path)

    assert not list(unbounded(inspect.type_info(Fleet), "fleet"))


def test_a_fleet_that_is_scaled_out_of_bounds_is_refused():
    with pytest.raises(InputError, match="_pods`"):
        load_fleet("servers", 100)


def test_an_unknown_fleet_lists_the_known_ones():
    with pytest.raises(InputError, match="laptop"):
        load_fleet("no-such-fleet")


def test_scaling_shrinks_pods_and_schedulers_but_not_links():
    whole, tenth = load_fleet("lanternfall"), load_fleet("lanternfall", 0.1)
    assert [sum(region.pods for region in fleet.regions) for fleet in (whole, tenth)] == [480, 48]
    assert sum(region.schedulers for region in whole.regions) >= 30
    assert all(region.decode_pods and region.schedulers >= 2 for region in tenth.regions)
    assert tenth.links == whole.links


@pytest.mark.parametrize("scale", [0.01, 0.025, 0.07, 1])
@pytest.mark.parametrize("tier", ["", "-tiered"])
def test_servers_are_the_same_gpus_as_racks_at_every_scale(scale, tier):
    racks, servers = load_fleet(f"lanternfall{tier}", scale), load_fleet(f"servers{tier}", scale)
    rack, server = racks.default_profile, servers.default_profile
    assert [18 * r.pods for r in racks.regions] == [r.decode_pods for r in servers.regions]
    assert [r.schedulers for r in servers.regions] == [
        40 if scale == 1 else r.schedulers for r in racks.regions
    ]
    assert (servers.links, servers.scale) == (racks.links, scale)
    assert (server.lanes, server.memory_bytes, server.fabric_bytes_per_s) == (1, 516e9, 100e9)
    assert 18 * server.spot_usd_per_hour == rack.spot_usd_per_hour
    assert rack.host_memory_bytes == pytest.approx(18 * server.host_memory_bytes) == (11e12 if tier else 0)
    assert (server.host_read_bytes_per_s, server.host_write_bytes_per_s) == (200e9, 160e9)


@pytest.mark.parametrize(("scale", "servers"), [(0.025, 8), (0.25, 18), (1, 72)])
def test_a_regions_minimum_of_servers_is_not_rounded_up_to_a_rack(scale, servers):
    assert {region.min_pods for region in load_fleet("servers", scale).regions} == {servers}


def test_a_tenant_has_the_fleets_objectives_except_where_it_gives_its_own(tmp_path):
    path = tmp_path / "fleet.toml"
    path.write_text(f"""{LAPTOP}
        [objectives]
        ttft_base_ms = 1000
        shed = 0.02
        [[tenants]]
        name = "chat"
        objectives = {{ shed = 0 }}
        [[tenants]]
        name = "batch"
        objectives = {{ ttft_base_ms = 5000, shed = 0.2 }}
    """)
    fleet = load_fleet(str(path))
    assert fleet.ttft_s("batch", 6000) - 4 == pytest.approx(fleet.ttft_s("chat", 6000))
    assert fleet.ttft_s("chat", 6000) == pytest.approx(2.0257, abs=1e-4)
    for option, shares in {None: [0, 0.2, 0.02], 0.1: [0, 0.1, 0.1], 0: [0, 0, 0]}.items():
        limited = with_shed(fleet, option)
        assert [limited.objectives_of(name).shed for name in ("chat", "batch", "other")] == shares
    with pytest.raises(InputError, match="--shed"):
        with_shed(fleet, float("nan"))


def test_scaling_cannot_put_simulated_pods_among_real_engines(tmp_path):
    region = {"name": "here", "cloud": "own", "prefill_pods": 0, "decode_pods": 1, "engines": ["http://gpu"]}
    path = tmp_path / "fleet.json"
    path.write_text(json.dumps({"name": "real", "controllers": 0, "regions": [region]}))
    assert load_fleet(str(path)).regions[0].pods == 1
    with pytest.raises(InputError, match="a server for each of its 2 pods"):
        load_fleet(str(path), scale=2)
