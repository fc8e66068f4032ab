"""The page in a real browser, used as a person would use it."""

import re
import shutil

import msgspec
import pytest
from msgspec.structs import replace
from playwright.sync_api import expect, sync_playwright

from lanternfall.cluster.manifest import read_manifest
from lanternfall.config.loader import load_fleet
from lanternfall.controller.policy import Decision, Snapshot
from lanternfall.dashboard.picture import picture_of
from lanternfall.dashboard.rates import ModelFigures
from lanternfall.dashboard.server import history_point
from lanternfall.dashboard.snapshot import SnapshotBuilder
from tests.cluster.live import eventually, fetch
from tests.dashboard.rig import answers_of, with_a_failing_pod

CHROMIUM = next(filter(None, map(shutil.which, ("chromium", "chromium-browser", "google-chrome"))), None)
TIMEOUT_MS = 60_000

pytestmark = [pytest.mark.live, pytest.mark.skipif(not CHROMIUM, reason="no chromium is on the PATH")]


@pytest.fixture
def page():
    """Fails the test if a script throws, or if the page reaches for anything beyond this machine."""
    troubles = []
    expect.set_options(timeout=TIMEOUT_MS)
    with sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=CHROMIUM).new_page(
            viewport={"width": 1366, "height": 768}
        )
        page.set_default_timeout(TIMEOUT_MS)
        page.on("pageerror", lambda error: troubles.append(error))
        page.on("request", lambda sent: sent.url.startswith("http://127.0.0.1:") or troubles.append(sent.url))
        yield page
    assert not troubles


def link_to(cluster) -> str:
    link = read_manifest(cluster.path).dashboard
    eventually(lambda: fetch(cluster, link))
    return link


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
    expect(page.locator("#pools .pod.booting")).to_have_count(1)
    expect(page.locator(".figure").first).to_have_text(re.compile(r"^[1-9]"))

    page.locator("#requests tbody tr").first.hover()
    page.locator("#requests tbody tr").first.click()
    expect(page.locator(".timeline")).not_to_contain_text("resumed")
    expect(page.locator(".plans").first).to_contain_text("won")


def test_without_the_key_it_is_read_only_until_the_operators_is_pasted(cluster, page):
    page.goto(link_to(cluster).partition("#")[0])
    expect(page.locator("#pools .pod")).to_have_count(9)
    expect(page.get_by_role("button", name="Cut", exact=True)).to_be_disabled()
    expect(page.locator("#engine-counts")).to_contain_text("9 simulated engines")
    expect(page.locator("#tenants")).to_contain_text("only with the key")
    page.locator("#key").fill(read_manifest(cluster.path).operator_key)
    page.get_by_role("button", name="Unlock").click()
    expect(page.get_by_role("button", name="Cut", exact=True)).to_be_enabled()
    expect(page.locator("#tenants tbody tr")).to_contain_text("default")

    page.route("**/api/picture", lambda route: route.abort())
    expect(page.locator("#health")).to_contain_text("No answer")


def test_480_pods_fit_one_screen_and_no_name_is_taken_for_markup(cluster, page):
    fleet = load_fleet("lanternfall")
    launches = [f"launch us-east-pod-{serial} (decode, spot)" for serial in range(80, 120)]
    decisions = Decision(1, launches, []), Decision(2, [], ["<img src=x>"])
    snapshot = replace(
        SnapshotBuilder(fleet).build(with_a_failing_pod(answers_of(fleet))),
        controller=Snapshot("c", {}, {}, decisions),
        models=[ModelFigures(name, 1, 0, 0, 0, None, None) for name in ("<i>a</i>", "b")],
    )
    body = msgspec.json.encode(
        picture_of(snapshot) | {"history": [history_point(snapshot)], "unlocked": True}
    )
    page.route("**/api/picture", lambda route: route.fulfill(body=body))
    page.goto(link_to(cluster))
    expect(page.locator("#pools .pod")).to_have_count(480)
    expect(page.locator("#health")).to_contain_text("Cannot serve: us-east-pod-0")
    expect(page.locator("#engines tbody tr").first).to_contain_text("its engine is away")
    expect(page.locator("#matrix .link")).to_have_count(30)
    expect(page.locator("#models")).to_contain_text("<i>a</i>")
    expect(page.locator("#pools .pod").last).to_be_in_viewport()
    assert page.evaluate("document.documentElement.scrollWidth <= innerWidth")
    expect(page.locator("#controller")).to_contain_text("launch 40 in us-east (decode, spot)")
    expect(page.locator("#controller")).to_contain_text("<img src=x>")
