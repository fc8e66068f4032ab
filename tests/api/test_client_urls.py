"""A gateway may serve a scheduler under a path."""

import httpx2
import pytest

from lanternfall.client import ResumingTransport


@pytest.mark.parametrize(
    ("urls", "asked", "sent"),
    [
        (["http://a/llm"], "/v1", "http://a/llm"),
        (["http://a/llm/v1/"], "/v1", "http://a/llm"),
        (["http://a/v1"], "/v1", "http://a"),
        (["http://a/llm/"], "/llm/v1", "http://a/llm"),
        (["http://a"], "/llm/v1", "http://a/llm"),
        (["http://dead/east", "http://a/west"], "/v1", "http://a/west"),
        (["http://dead/east", "http://a"], "/east/v1", "http://a"),
    ],
)
def test_each_url_keeps_its_own_path(urls, asked, sent):
    seen = []

    def answer(request):
        if request.url.host == "dead":
            raise httpx2.ConnectError("refused")
        seen.append(str(request.url))
        return httpx2.Response(200, json={})

    with httpx2.Client(transport=ResumingTransport(urls, inner=httpx2.MockTransport(answer))) as http:
        http.get(f"http://any{asked}/models/a%2Fb?c=d")
    *probes, request = seen
    assert request == f"{sent}/v1/models/a%2Fb?c=d"
    assert probes == [f"{sent}/health"] * (len(urls) - 1)
