"""A completion is copied to peers by itself, so it may outlive the record of its request's acceptance."""

from tests.api.rig import PLACEMENT, completion


async def test_a_completion_names_its_pods_though_its_acceptance_is_lost(rig, monkeypatch):
    site = await rig.start()
    records = site.api_server.streams.records
    write = records.write
    monkeypatch.setattr(records, "write", lambda record: record.event == "accepted" or write(record))
    answer = (await site.look_up((await site.run(completion())).id)).json()
    assert (answer["status"], answer["plan"]) == ("completed", None)
    for name in ("prefill_pod", "decode_pod", "transport", "reason"):
        assert answer[name] == getattr(PLACEMENT, name)
