"""`explain` says no more of a request than its scheduler did, and `usage` waits out an election."""

import io
import re
from contextlib import aclosing, redirect_stdout
from pathlib import Path

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from lanternfall.api import outcomes
from lanternfall.cli import operate
from lanternfall.cluster.manifest import ClusterManifest, NodeEntry
from lanternfall.config.errors import InputError
from lanternfall.dashboard.poller import Poller
from lanternfall.dashboard.text import print_request
from lanternfall.records.usage import Export, Hole, Query, Row
from tests.cluster.live import small_fleet

CASES = {
    "expired": (outcomes._EXPIRED, "no longer kept"),
    "unknown": (outcomes._NOT_FOUND, "no accepted request"),
}


@pytest.mark.parametrize(("error", "words"), CASES.values(), ids=CASES)
async def test_a_request_whose_record_has_expired_is_not_denied(error, words):
    async def answer(_):
        return web.Response(status=error.status, body=error.body, content_type="application/json")

    app = web.Application()
    app.router.add_get("/v1/requests/{id}", answer)
    async with TestServer(app) as server:
        node = NodeEntry("scheduler", "scheduler", "us-east", 0, f"http://{server.host}:{server.port}")
        manifest = ClusterManifest("", "", [node], "", "", [], [], None, small_fleet(regions=1))
        async with aclosing(Poller(Path(), manifest, None)) as poller:
            with pytest.raises(InputError, match=words):
                await poller.look_up("req-1")


def test_explain_prints_a_timeline_in_order(capsys):
    times = {"arrived": 0, "cancelled": 9, "resumed": 4}
    record = dict.fromkeys(("usage", "finish_reason", "error", "plan")) | {"id": "req-1", "status": "running"}
    print_request(
        record | {"unaccounted_for": [], "timeline": [{"event": e, "at": at} for e, at in times.items()]}
    )
    assert re.findall("|".join(times), capsys.readouterr().out) == ["arrived", "resumed", "cancelled"]


async def test_an_export_outlasts_an_election_in_the_store():
    statuses = [200, 503, 503]

    async def answer(_):
        return web.json_response({"data": []}, status=statuses.pop())

    app = web.Application()
    app.router.add_get("/v1/usage", answer)
    async with TestServer(app) as server:
        node = NodeEntry("scheduler", "scheduler", "us-east", 0, f"http://{server.host}:{server.port}")
        manifest = ClusterManifest("", "", [node], "", "", [], [], None, small_fleet(regions=1))
        async with aclosing(Poller(Path(), manifest, None)) as poller:
            assert (await poller.usage(Query())).data == [] == statuses


async def test_every_region_is_asked_however_many_schedulers_the_first_has():
    async def answer(request):
        return web.json_response(
            {"data": []}, status=503 if request.match_info["region"] == "us-east" else 200
        )

    app = web.Application()
    app.router.add_get("/{region}/v1/{rest:.*}", answer)
    async with TestServer(app) as server:
        nodes = [
            NodeEntry(
                f"scheduler-{n}", "scheduler", region, 0, f"http://{server.host}:{server.port}/{region}"
            )
            for n, region in enumerate(["us-east"] * 3 + ["eu-west"])
        ]
        manifest = ClusterManifest("", "", nodes, "", "", [], [], None, small_fleet(regions=2))
        async with aclosing(Poller(Path(), manifest, None)) as poller:
            assert await poller.look_up("req-1") and (await poller.usage(Query())).data == []


@pytest.mark.parametrize("as_json", [False, True])
def test_a_bill_is_whole_and_in_utf_8_whatever_the_locale(as_json, monkeypatch, capsys):
    row = Row("hour", "tenant", "灯笼", *[0] * (len(Row.__struct_fields__) - 3))
    monkeypatch.setattr(
        operate,
        "with_poller",
        lambda *_: Export(data=[row], counted_through="noon", holes=[Hole("dawn", None)]),
    )
    with redirect_stdout(io.TextIOWrapper(written := io.BytesIO(), "cp1252", write_through=True)):
        operate.usage(state=Path(), as_json=as_json)
        assert "灯笼".encode() in written.getvalue()
    assert capsys.readouterr().err == (
        "Counted through noon.\nRequests that arrived since dawn may be missing, since their records may be.\n"
    )
