"""Where a store's nodes go, and what is said if one cloud has most of them."""

from collections import Counter

import pytest
from msgspec.structs import replace

from lanternfall.cluster.store.placement import note_count, noted_count, placement_warning, spread_over_clouds
from lanternfall.config.errors import InputError
from lanternfall.config.loader import checked, load_fleet
from lanternfall.protocol.node import store_regions

LARGE = load_fleet("lanternfall")


@pytest.mark.parametrize("name", ["lanternfall", "small-kv", "servers", "servers-tiered"])
def test_a_large_fleets_store_outlasts_any_cloud(name):
    fleet = load_fleet(name)
    clouds = Counter(fleet.region_named[region].cloud for region in store_regions(fleet))
    assert sorted(clouds.values()) == [1, 2, 2] and not placement_warning(fleet)


def test_a_file_that_names_no_regions_keeps_its_places_and_is_told_of_better_ones():
    fleet = replace(LARGE, stores=3)
    assert store_regions(fleet) == ["us-east", "eu-west", "us-west"]
    assert "on aws" in placement_warning(fleet)
    assert 'store_regions = ["us-east","us-west","us-central"]' in placement_warning(fleet)
    spread = checked(replace(fleet, store_regions=tuple(spread_over_clouds(fleet))), "")
    assert store_regions(spread) == ["us-east", "us-west", "us-central"] and not placement_warning(spread)


def test_two_clouds_are_too_few_and_one_needs_no_warning():
    laptop = load_fleet("laptop")
    assert laptop.stores == 3 and "three clouds" in placement_warning(laptop)
    respelled = replace(laptop.regions[1], cloud=" AWS")
    assert not placement_warning(replace(laptop, regions=(laptop.regions[0], respelled)))


@pytest.mark.parametrize("regions", [("us-east",), ("us-east", "us-west", "mars")])
def test_a_list_of_regions_that_does_not_fit_is_refused_by_name(regions):
    with pytest.raises(InputError, match="`store_regions`"):
        checked(replace(LARGE, stores=3, store_regions=regions), "")


def test_a_machine_with_no_store_disk_knows_the_size_of_the_store_that_it_ran_with(tmp_path):
    assert noted_count(tmp_path) is None
    (tmp_path / "logs").mkdir()
    assert noted_count(tmp_path) == 3
    note_count(tmp_path, 5)
    assert noted_count(tmp_path) == 5
