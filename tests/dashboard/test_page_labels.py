"""What the page labels and hides, in a real browser. No process runs but the browser."""

import json

import pytest
from msgspec.structs import replace
from playwright.sync_api import expect

from lanternfall.config.pools import Pool
from tests.dashboard.rig import answers_of, serve_view
from tests.dashboard.test_page import LAPTOP, URL, Scene, look_up

pytestmark = pytest.mark.live


@pytest.mark.parametrize("reloads", [True, False])
def test_a_requests_record_goes_when_the_key_is_replaced_with_a_wrong_one(page, tmp_path, reloads):
    scene = Scene(page, tmp_path)
    scene.poll(answers_of(LAPTOP))
    scene.open(fragment="#key=right")
    look_up(page)
    page.locator("#request .timeline").wait_for()
    serve_view(page, scene.view, unlocked=False)
    page.goto(f"{URL}#key=wrong")
    if reloads:
        page.reload()
    page.get_by_text("Requests are shown only with the key.").wait_for()
    assert page.locator("#request .timeline").count() == 0


@pytest.mark.parametrize("names", [("h100", "a100"), ("h100-spot", "a100-spot")])
def test_the_labels_of_pods_tell_their_pools_apart(page, tmp_path, names):
    pools = tuple(Pool(name=name, market="spot", pods=1) for name in names)
    region = replace(LAPTOP.regions[0], prefill_pods=0, decode_pods=2, pools=pools)
    fleet = replace(LAPTOP, regions=(region, *LAPTOP.regions[1:]))
    scene = Scene(page, tmp_path, fleet)
    scene.poll(answers_of(fleet))
    scene.open()
    for name in names:
        assert name in page.locator(f"#pools [data-pod*='-{name}-']").inner_text()


def test_a_region_shows_its_geography(page, tmp_path):
    fleet = replace(LAPTOP, regions=(replace(LAPTOP.regions[0], geo="americas"), *LAPTOP.regions[1:]))
    scene = Scene(page, tmp_path, fleet)
    scene.poll(answers_of(fleet))
    scene.open()
    expect(page.locator("#pools")).to_contain_text("americas")


def test_the_schedulers_that_serve_a_chat_are_those_that_can_be_killed(page, tmp_path):
    scene = Scene(page, tmp_path)
    scene.poll(answers_of(LAPTOP))
    scene.open(fragment="#key=right")
    steps = [
        {"event": "arrived", "at": 0},
        {"event": "accepted", "at": 1, "scheduler": "eu-west-scheduler-1"},
    ]
    look_up(page, timeline=steps, decode_pod="eu-west-pod-0", status="running", final=False)
    page.evaluate(
        """(began) => {
            const fetchOthers = window.fetch;
            const start = (body) => body.enqueue(new TextEncoder().encode(began));
            window.fetch = async (url, options) =>
                url === "api/chat" ? new Response(new ReadableStream({ start })) : fetchOthers(url, options);
            document.getElementById("chat").requestSubmit();
        }""",
        json.dumps({"type": "began", "id": "req-1"}) + "\n",
    )
    expect(page.locator("#origin")).to_have_value("us-east")
    expect(page.locator("[data-kill]:enabled")).to_have_attribute("data-kill", "eu-west", timeout=30_000)
