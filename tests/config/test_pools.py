"""Pools in a fleet file: what they mean, and the mistakes that are refused."""

import pytest
from msgspec.structs import replace

from lanternfall.cluster.settings import publish
from lanternfall.config.errors import InputError
from lanternfall.config.loader import load_fleet
from lanternfall.dashboard.snapshot import _pools
from lanternfall.protocol.node import Member, starting_nodes
from lanternfall.protocol.sizing import Instance, LaunchOrder, Quote

FILE = """
name = "pooled"
[profiles.default]
[profiles.fp8]
kv_bytes_per_token = 258_048
spot_usd_per_hour = 200
[[regions]]
name = "us"
cloud = "aws"
prefill_pods = 1
decode_pods = 4
[[regions.pools]]
name = "owned"
market = "reserved"
pods = 2
[[regions.pools]]
name = "l40s"
profile = "fp8"
market = "spot"
max_pods = 7
"""


@pytest.fixture
def load(tmp_path):
    def read(old="", new="", scale=1.0):
        (tmp_path / "fleet.toml").write_text(FILE.replace(old, new, 1))
        return load_fleet(str(tmp_path / "fleet.toml"), scale)

    return read


def test_the_first_rented_pool_has_the_rest_of_the_starting_pods(load):
    fleet = load()
    pods = [(name, role) for name, role, _ in starting_nodes(fleet) if "-pod-" in name]
    assert pods[:3] == [
        ("us-pod-owned-0", "prefill"),
        ("us-pod-owned-1", "decode"),
        ("us-pod-l40s-0", "decode"),
    ]
    assert (len(pods), fleet.regions[0].quota_pods) == (5, 9)
    assert fleet.listed_prices("us") == {"owned": 0, "l40s": 200}
    assert [pool.pods for pool in load(scale=2).regions[0].pool_named.values()] == [4, 6]


def test_a_pod_from_before_the_pools_keeps_its_profile_and_counts_in_a_rented_pool(load):
    fleet = load()
    assert fleet.profile_of("us", "decode", pod="us-pod-l40s-9") is fleet.profiles["fp8"]
    assert fleet.profile_of("us", "decode", pod="us-pod-9") is fleet.default_profile
    assert {fleet.regions[0].pool_of("us-pod-9", spot=spot).name for spot in (True, False)} == {"l40s"}


@pytest.mark.parametrize(
    ("old", "new", "told"),
    [
        ('"l40s"', '"owned"', "lists owned twice"),
        ('"l40s"', '"my-pod"', "cannot have the word"),
        ('profile = "fp8"', 'profile = "h100"', r"pools\[1\].profile` names no profile"),
        ('"spot"', '"cheap"', r"pools\[1\].market"),
        ("\npods = 2", "", "needs `pods` or `engines`"),
        ("\npods = 2", "\npods = 6", "start with 6 pods"),
        ("\npods = 2", "\npods = 2\nprice_command = 'echo 1'", "neither `max_pods` nor `price_command`"),
        ("\npods = 2", "\npods = 2\nengines = ['http://a']", "a server for each"),
        ("max_pods = 7", "max_pods = 2", "below the 3 pods"),
        ("max_pods = 7", "usd_per_hour = 0", "above 0"),
        ("max_pods = 7", "price_command = ' '", "price_command"),
        ("cloud =", "engines = ['http://a']\ncloud =", "move into a reserved pool"),
    ],
)
def test_a_mistake_is_refused_by_its_key(load, old, new, told):
    with pytest.raises(InputError, match=told):
        load(old, new)


@pytest.mark.parametrize(
    ("pod", "change"),
    [
        ("us-pod-l40s-7", {"name": "l4"}),
        ("us-pod-l40s-7", {"profile": "default"}),
        ("us-pod-l40s-7", {"kv_group": "apart"}),
        ("us-pod-l40s-0", {"market": "reserved", "engines": ("http://a",)}),
        ("us-pod-7", {"market": "reserved"}),
    ],
)
def test_no_running_pod_is_published_into_another_pool(load, pod, change):
    old = replace(load(), rents_engines=True)
    owned, rented = old.regions[0].pools

    def publish_with(pod, **change):
        new = replace(old, regions=(replace(old.regions[0], pools=(owned, replace(rented, **change))),))
        publish._require_same_pools(old, new, [Member(pod, "decode", "us", 1)])

    publish_with(pod, max_pods=9, market="on-demand")
    publish_with("us-pod-owned-0", **change)
    publish_with("l40s-1", **change)
    with pytest.raises(InputError, match=f"the pool of {pod}"):
        publish_with(pod, **change)


def test_a_pod_that_was_started_by_hand_is_not_billed_as_rented(load):
    fleet = load()
    rented = {"us-pod-7": Instance(LaunchOrder("us-pod-7", "us", "decode", True), "running")}
    quote = Quote.of(fleet.regions[0], {"owned": 1.0, "l40s": 10.0})
    pools = _pools(fleet.regions[0], {*rented, "us-pod-owned-0", "mine"}, rented, quote)
    assert [(pool.pods, pool.usd_per_hour) for pool in pools] == [(1, 2), (1, 10)]


def test_the_controller_is_not_given_the_pod_of_an_owned_engine(load):
    new = replace(load(), rents_engines=True)
    old = replace(load(), regions=(replace(new.regions[0], pools=(), engines=("http://a",)),))
    with pytest.raises(InputError, match="us-pod-0, its owner"):
        publish._require_same_pools(old, new, [Member("us-pod-0", "decode", "us", 1)])
