"""Two models of one scheduler whose engines differ. Each keeps its own rules, whichever is the default."""

import pytest
from msgspec.structs import replace

from lanternfall.config.abilities import SIMULATED, Recovery
from lanternfall.config.fleet import Fleet
from lanternfall.config.models import Model
from lanternfall.protocol.serving import Migrate, Offer
from tests.scheduler.rig import Rig, pod_of


@pytest.fixture(params=[("exact", "varying"), ("varying", "exact")], ids="-first-then-".join)
def rig(request, monkeypatch):
    spec_of, varying = Fleet._spec_of, replace(SIMULATED, recovery=Recovery.REGENERATE)

    def unlike_spec_of(fleet, model, profile):
        spec = spec_of(fleet, model, profile)
        return replace(spec, abilities=varying) if model.name == "varying" else spec

    monkeypatch.setattr(Fleet, "_spec_of", unlike_spec_of)
    return Rig(models=tuple(Model(name=name) for name in request.param), decode=4)


def start_a_stream(rig, model):
    client = rig.ask(300, 400, model=rig.cluster.config.fleet.model_named[model])
    rig.run_for(1)
    (scheduler,) = rig.schedulers()
    (stream,) = scheduler.sequencer.by_request.values()
    return scheduler, stream, pod_of(client)


@pytest.mark.parametrize(
    ("model", "recovery"), [("exact", Recovery.CONTINUE), ("varying", Recovery.REGENERATE)]
)
def test_an_offer_names_its_own_models_recovery(rig, model, recovery):
    sent = []
    rig.tamper = lambda sender, to, message: sent.append(message) or message
    start_a_stream(rig, model)
    assert {message.reply.recovery for message in sent if isinstance(message, Offer)} == {recovery}


@pytest.mark.parametrize(("model", "offers"), [("exact", 2), ("varying", 1)])
def test_only_a_reply_that_any_pod_would_repeat_is_handed_over_unchecked(rig, model, offers):
    scheduler, stream, pod = start_a_stream(rig, model)
    scheduler.on_message(pod, Migrate([stream.live]))
    assert stream.offers == offers


@pytest.mark.parametrize(("model", "is_kept"), [("exact", False), ("varying", True)])
def test_one_broken_connection_gives_up_only_an_attempt_that_can_be_made_again(rig, model, is_kept):
    scheduler, stream, pod = start_a_stream(rig, model)
    attempt = stream.live
    scheduler.on_peer_down(pod)
    assert stream.has_attempt(attempt) == is_kept
