"""What a stream hears while its ending waits for the record."""

import pytest

from tests.api.rig import FAR, HOME, Heard, eventually
from tests.api.test_front import BODIES
from tests.api.test_record_safety import held, stall
from tests.api.test_record_safety import patient as patient
from tests.known_issues import failing

pytestmark = pytest.mark.virtual_time


@pytest.mark.parametrize("has_ended", [False, failing(True)])
async def test_a_stream_of_messages_has_empty_events_until_its_ending_is_written(
    rig, patient, monkeypatch, has_ended
):
    monkeypatch.setattr("lanternfall.api.reply.writer.PING_S", 0.0)
    site = await rig.start(stepping=True)
    body = BODIES["messages"] | {"stream": True, "max_tokens": 7}
    request = rig.http.build_request(
        "POST", f"{site.url}/v1/messages", json=body, headers={"Authorization": "Bearer ada"}
    )
    heard = Heard(await rig.http.send(request, stream=True))
    stall(rig, HOME, FAR)
    site.core.emit(7 if has_ended else 6)
    await eventually(lambda: held(site) or not has_ended)
    await heard.until(lambda heard: len(heard.events) > 20 or heard.raw.count(b"keep-alive") > 20)
    assert len(heard.events) > 20
