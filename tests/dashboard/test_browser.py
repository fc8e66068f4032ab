"""The page in a real browser, used as a person would use it."""

import json
import re
from itertools import count

import pytest
from msgspec.structs import replace
from playwright.sync_api import expect

from lanternfall.api.observe.stats import _tenant
from lanternfall.api.tenants.accounts import Account
from lanternfall.cluster.manifest import read_manifest
from lanternfall.config.loader import load_fleet
from lanternfall.config.pools import Pool
from lanternfall.config.tenants import Tenant
from lanternfall.controller.policy import Decision, Snapshot
from lanternfall.controller.provider import list_prices
from lanternfall.dashboard.rates import ModelFigures
from lanternfall.dashboard.snapshot import SnapshotBuilder
from lanternfall.dashboard.view import ClusterView
from lanternfall_lab.workloads.herding import RECEIVER, SENDER
from tests.cluster.live import eventually, fetch
from tests.dashboard.rig import answers_of, serve_view, with_a_failing_pod
from tests.link.transports.rig import prompt_of, split_fleet

pytestmark = [pytest.mark.live]


def link_to(cluster) -> str:
    link = read_manifest(cluster.path).dashboard
    eventually(lambda: fetch(cluster, link))
    return link


@pytest.fixture
def show(page):
    def show(snapshot, age_s=0):
        view = ClusterView()
        view.note(snapshot, [])
        serve_view(page, view, age_s)

    return show


def test_a_reply_streams_exactly_through_a_degraded_link_a_preemption_and_dead_schedulers(
    start_cluster, page
):
    page.goto(link_to(start_cluster()))
    page.get_by_label("Background traffic").check()
    assert "key" not in page.url
    page.get_by_role("button", name="Send").click()
    expect(page.locator("#reply")).not_to_be_empty()
    page.get_by_role("button", name="Preempt its pod").click()
    expect(page.locator(".timeline")).to_contain_text("moved")
    page.get_by_role("button", name="Kill its region's schedulers").click()
    page.locator("#matrix [data-link='eu-west → us-west']").click()
    page.get_by_role("button", name="Degrade to a tenth").click()

    expect(page.locator("#chat-result")).to_contain_text("Exact: 800 tokens")
    expect(page.locator(".timeline")).to_contain_text(re.compile("resumed.*completed", re.DOTALL))
    expect(page.locator("#link-actions")).to_contain_text(re.compile(r"estimated 0\.\d+, true 0\.38"))
    expect(page.locator("#controller")).to_contain_text("launch")
    expect(page.locator("#changes")).to_contain_text(re.compile(r"restarted\s+us-east-scheduler"))
    expect(page.locator("#pools .pod.booting")).to_have_count(1)
    expect(page.locator(".figure").first).to_have_text(re.compile(r"^[1-9]"))

    page.locator("#requests tbody tr").first.hover()
    page.locator("#requests tbody tr").first.click()
    expect(page.locator(".timeline")).not_to_contain_text("resumed")
    expect(page.locator(".plans").first).to_contain_text("won")


def test_the_kv_cache_that_crosses_a_link_is_counted_and_a_cut_is_listed(start_cluster, page):
    cluster, seeds = start_cluster(split_fleet()), count()
    page.goto(link_to(cluster))
    page.locator(f"#matrix [data-link='{SENDER} → {RECEIVER}']").click()
    history = page.locator("#link-history p")
    expect(history).to_contain_text(re.compile(rf"{SENDER} → .* no KV cache", re.DOTALL))

    def moves_a_cold_prompt():
        url = cluster.nodes("scheduler", RECEIVER)[0].url
        body = {"prompt": prompt_of(6000, next(seeds)), "max_tokens": 1, "service_tier": "flex"}
        reply = json.loads(fetch(cluster, f"{url}/v1/completions", body))
        return json.loads(fetch(cluster, f"{url}/v1/requests/{reply['id']}"))["plan"]["moved_tokens"]

    moved_bytes = (
        eventually(moves_a_cold_prompt, within_s=120) * cluster.fleet.default_profile.kv_bytes_per_token
    )

    def has_counted_it():
        shown = re.search(r"([\d.]+) ([GM])B of KV cache", history.inner_text())
        counted_bytes = float(shown[1]) * {"G": 1e9, "M": 1e6}[shown[2]] if shown else 0
        (carried_bytes,) = (link.carried_bytes for link in cluster.links() if link.source == SENDER)
        return 0.99 * moved_bytes < counted_bytes < 1.05 * carried_bytes

    eventually(has_counted_it)
    page.get_by_role("button", name="Cut", exact=True).click()
    expect(page.locator("#changes")).to_contain_text(re.compile(rf"cut\s+{SENDER} → {RECEIVER}"))


def test_without_the_key_it_is_read_only_until_the_operators_is_pasted(cluster, page):
    page.goto(link_to(cluster).partition("#")[0])
    expect(page.locator("#pools .pod")).to_have_count(9)
    expect(page.get_by_role("button", name="Cut", exact=True)).to_be_disabled()
    expect(page.locator("#engine-counts")).to_contain_text("9 simulated engines")
    expect(page.locator("#tenants")).to_contain_text("only with the key")
    page.locator("#key").fill(read_manifest(cluster.path).operator_key)
    page.get_by_role("button", name="Unlock").click()
    expect(page.get_by_role("button", name="Cut", exact=True)).to_be_enabled()
    page.get_by_label("Find a tenant").fill("default")
    expect(page.locator("#tenants tbody tr")).to_have_count(1)  # Earlier tests may have added tenants.
    expect(page.locator("#tenants .name")).to_have_text("default")
    expect(page.locator("#tenants .today")).to_have_text(re.compile(r"^\d"))

    page.route("**/api/picture*", lambda route: route.abort())
    expect(page.locator("#health")).to_contain_text("No answer")


def test_a_chat_is_stopped_or_replaced_and_is_found_again_and_counted(cluster, page):
    link = link_to(cluster)
    page.goto(link.partition("#")[0])
    page.locator("#key").fill(link)
    page.get_by_role("button", name="Unlock").click()
    for chats in 1, 2:
        expect(page.get_by_label("Message")).to_be_enabled()
        page.get_by_label("Message").press("Enter")
        expect(page.locator("#chats button")).to_have_count(chats)
    page.get_by_label("Message").fill("")
    page.get_by_role("button", name="Stop").click()
    expect(page.locator("#chat-result")).to_contain_text("Stopped")
    page.get_by_label("Filter requests").fill("cancelled")
    expect(page.locator("#requests")).to_contain_text(re.compile("default.*cancelled", re.DOTALL))
    page.get_by_label("Filter requests").fill("no such tenant")
    expect(page.locator("#requests")).to_contain_text("None has been seen")


def test_a_fleet_that_is_mostly_booting_or_was_last_seen_long_ago_is_not_called_healthy(cluster, page, show):
    answers = answers_of(load_fleet("laptop"))
    rented = answers.listing.instances
    rented += [
        replace(each, order=replace(each.order, name=f"{each.order.name}0"), state="booting")
        for each in rented
    ]
    snapshot = SnapshotBuilder(load_fleet("laptop")).build(answers)
    show(snapshot)
    page.goto(link_to(cluster))
    expect(page.locator("#health")).to_have_text("● 9 of 18 pods serving")
    show(snapshot, age_s=40)
    expect(page.locator("#health")).to_have_text("● The cluster was last seen 40 s ago")


def test_a_tenants_limits_on_tokens_are_shown(cluster, page, show):
    answers = answers_of(load_fleet("laptop"))
    limited = Tenant(name="acme", max_tokens_per_min=900, model_tokens_per_min={"coder": 50, "lifted": None})
    tenants = {
        each.name: _tenant(Account(each, None, None, None), 0) for each in (limited, Tenant(name="free"))
    }
    answers.snapshots = {name: replace(each, tenants=tenants) for name, each in answers.snapshots.items()}
    show(SnapshotBuilder(load_fleet("laptop")).build(answers))
    page.goto(link_to(cluster))
    expect(page.locator("#tenants .limits")).to_have_text(["900 tokens/min, 50 tokens/min of coder", "none"])


def test_each_pool_is_shown_with_its_pods_and_price(cluster, page, show):
    fleet = load_fleet("laptop")
    pools = Pool(name="owned", market="reserved", pods=1, usd_per_hour=100), Pool(name="b200", market="spot")
    fleet = replace(fleet, regions=(replace(fleet.regions[0], pools=pools), *fleet.regions[1:]))
    answers = answers_of(fleet)
    answers.listing = replace(answers.listing, quotes=list_prices(fleet))
    show(SnapshotBuilder(fleet).build(answers))
    page.goto(link_to(cluster))
    expect(page.locator("#pools tbody tr").first).to_contain_text(
        re.compile(r"owned:\s+1 reserved at \$100.*b200:\s+2 spot at \$360", re.DOTALL)
    )


def test_nothing_is_said_of_replies_while_no_scheduler_answers(cluster, page, show):
    answers = answers_of(load_fleet("laptop"))
    answers.snapshots = {}
    show(SnapshotBuilder(load_fleet("laptop")).build(answers))
    page.goto(link_to(cluster))
    expect(page.locator("#figures")).to_contain_text("No scheduler answers")
    expect(page.locator("#figures")).not_to_contain_text("No reply ended")


def test_480_pods_fit_one_screen_and_no_name_is_taken_for_markup(cluster, page, show):
    fleet = load_fleet("lanternfall")
    launches = [f"launch us-east-pod-{serial} (decode, spot)" for serial in range(80, 120)]
    decisions = Decision(1, launches, []), Decision(2, [], ["<img src=x>"])
    snapshot = replace(
        SnapshotBuilder(fleet).build(with_a_failing_pod(answers_of(fleet))),
        controller=Snapshot("c", {}, {}, decisions),
        models=[ModelFigures(name, 1, 0, 0, 0, None, None) for name in ("<i>a</i>", "b")],
    )
    show(snapshot)
    page.goto(link_to(cluster))
    expect(page.locator("#pools .pod")).to_have_count(480)
    expect(page.locator("#health")).to_contain_text("Cannot serve: us-east-pod-0")
    expect(page.locator("#engines tbody tr").first).to_contain_text("its engine is away")
    expect(page.locator("#engines thead")).to_contain_text("Model")
    expect(page.locator("#matrix .link")).to_have_count(30)
    expect(page.locator("#models")).to_contain_text("<i>a</i>")
    expect(page.locator("#pools .pod").last).to_be_in_viewport()
    assert page.evaluate("document.documentElement.scrollWidth <= innerWidth")
    expect(page.locator("#controller")).to_contain_text("launch 40 in us-east (decode, spot)")
    expect(page.locator("#controller")).to_contain_text("<img src=x>")
