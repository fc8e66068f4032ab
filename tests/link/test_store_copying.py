"""A store node sends a peer that is catching up one window in each round trip."""

from dataclasses import replace
from itertools import count

import pytest

from lanternfall.cluster.layout import Setup, lay_out
from lanternfall.cluster.store import server
from lanternfall.config.fleet import LinkQuotas
from lanternfall.protocol.reference import STAND_IN_ALPHABET
from lanternfall.runtime.cores import Cores
from tests.link.rig import two_regions

RTT_S = 0.04


def site_in(fleet, folder):
    layout = lay_out(fleet, ["127.0.0.1"], count(10_000).__next__)
    return server.store_site(
        Setup(layout, b"secret", STAND_IN_ALPHABET, Cores(), folder, 0), layout.stores[0]
    )


def bytes_per_s(site):
    return server._settings(site)["jetstream"].get("max_outstanding_catchup", 64 * 2**20) / RTT_S


@pytest.mark.parametrize("reserved_gbps", [0.15, 20])
def test_copying_keeps_to_the_stores_quota_on_the_link(tmp_path, reserved_gbps):
    fleet = two_regions(20, reserved_gbps, 1000 * RTT_S)
    quota = LinkQuotas(fleet, fleet.links[0]).sender_quota("store")
    assert 0.9 * quota.bytes_per_s < bytes_per_s(site_in(fleet, tmp_path)) <= quota.bytes_per_s


@pytest.mark.xfail(strict=True, reason="`lanternfall store` does not know the fleet's links")
def test_a_store_node_that_was_started_alone_keeps_to_a_narrow_links_share(tmp_path):
    fleet = two_regions(20, 0.15, 1000 * RTT_S)
    alone = replace(site_in(fleet, tmp_path), catch_up_bytes=server.StoreSite.catch_up_bytes)
    assert bytes_per_s(alone) <= fleet.links[0].reserved_bytes_per_s
