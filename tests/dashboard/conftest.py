import shutil

import pytest
from playwright.sync_api import expect, sync_playwright

CHROMIUM = next(filter(None, map(shutil.which, ("chromium", "chromium-browser", "google-chrome"))), None)
TIMEOUT_MS = 60_000


@pytest.fixture
def page():
    """Fails the test if a script throws, or if the page reaches for anything beyond this machine."""
    if not CHROMIUM:
        pytest.skip("no chromium is on the PATH")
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
