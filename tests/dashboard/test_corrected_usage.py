"""`lanternfall usage` and the dashboard show what to bill, which includes the export's corrections."""

import json

from msgspec.structs import astuple
from typer.testing import CliRunner

from lanternfall.cli import operate
from lanternfall.cli.main import app
from lanternfall.dashboard.tenants import UsageToday
from lanternfall.records.usage import Correction, Export, Row

BEFORE, NOW = "1970-01-01T00:00:00Z", "1970-01-01T01:00:00Z"
EXPORT = Export(
    data=[
        Row(NOW, "acme", "m", 3, 300, 10, 30, 0, 0, 1, None),
        Row(NOW, "other", "m", 1, 5, 0, 5, 0, 0, 0, 0),
    ],
    corrections=[
        Correction("req-1", NOW, "acme", "m", -1, -100, -10, -4),
        Correction("req-2", BEFORE, "acme", "m", -1, -50, 0, -2, 0, -1, -50),
    ],
)


def test_the_command_prints_corrected_rows(monkeypatch):
    monkeypatch.setattr(operate, "with_poller", lambda *_: EXPORT)
    printed = json.loads(CliRunner().invoke(app, ["usage", "--json"]).stdout)
    assert [tuple(row.values()) for row in printed] == [
        (NOW, "acme", "m", 2, 200, 0, 26, 0, 0, 1, None),
        astuple(EXPORT.data[1]),
        (BEFORE, "acme", "m", -1, -50, 0, -2, 0, -1, 0, -50),
    ]


async def test_the_dashboard_counts_a_call_once():
    async def pages(_):
        yield EXPORT

    await (today := UsageToday()).read(pages, 60.0)
    assert (today.sums.requests["acme"], today.sums.tokens["acme"]) == (1, 174)
