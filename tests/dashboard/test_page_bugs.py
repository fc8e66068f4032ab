"""Known issues of the page, in a real browser. No process runs but the browser."""

import pytest
from msgspec.structs import replace

from lanternfall.config.pools import Pool
from tests.dashboard.rig import answers_of, serve_view
from tests.dashboard.test_page import LAPTOP, URL, Scene, look_up
from tests.known_issues import failing

pytestmark = pytest.mark.live


@pytest.mark.parametrize("reloads", [True, failing(False)])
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


@pytest.mark.parametrize("names", [("h100", "a100"), failing(("h100-spot", "a100-spot"))])
def test_the_labels_of_pods_tell_their_pools_apart(page, tmp_path, names):
    pools = tuple(Pool(name=name, market="spot", pods=1) for name in names)
    region = replace(LAPTOP.regions[0], prefill_pods=0, decode_pods=2, pools=pools)
    fleet = replace(LAPTOP, regions=(region, *LAPTOP.regions[1:]))
    scene = Scene(page, tmp_path, fleet)
    scene.poll(answers_of(fleet))
    scene.open()
    for name in names:
        assert name in page.locator(f"#pools [data-pod*='-{name}-']").inner_text()
