"""Says whether a reply on real engines may go on from its last delivered token, and how.

That is exact in three cases. The request is sampled and names no seed, so any fair sample is right. Or the engines
repeat themselves, so the reply is the undisturbed one anyway. Or its caller has chosen to let it go on. In the
first and the last, no client may have a later token, since the new tokens will differ from the old attempt's.
"""

from enum import Enum, auto

from lanternfall.protocol.identity import ServedModel
from lanternfall.scheduler.state.pods import ClusterState
from lanternfall.scheduler.streams.stream import Stream

# For under a second, a reply waits for an engine that can restore it. After that, any engine may try to repeat it.
# Once one has failed to, it waits for about 15 s.
_PATIENT_WAITS, _PATIENT_WAITS_IF_DIVERGED = 6, 60


class Way(Enum):
    AS_PROMPT = auto()  # The tokens end a new prompt. Any engine can do that, if they are all of its state.
    RESTORED = auto()  # See `protocol.restoring`.
    RESAMPLED = auto()  # The same, for a reply that may differ from the undisturbed one.


def way_to_continue(stream: Stream, model: ServedModel, *, has_diverged: bool) -> Way | None:
    """`has_diverged` says that an attempt has failed to repeat it, whatever the engines were believed to do."""
    request, sampling, defaults = stream.request, stream.request.sampling, model.defaults
    if not sampling or sampling.choices > 1 or sampling.is_whole:
        return None
    repeats = model.repeats_itself and not has_diverged
    has_one_sample = repeats and request.may_resume  # A resume then takes every attempt for the same reply.
    takes_any_sample = not request.names_a_sample and sampling.is_random(defaults)
    may_differ = (takes_any_sample or request.continues_on_loss) and _has_furthest(stream)
    has_no_state = sampling.is_plain(defaults) if takes_any_sample else sampling.is_plainly_greedy(defaults)
    if may_differ and has_no_state and not has_one_sample:
        return Way.AS_PROMPT
    keeps_to_a_seed = repeats and request.names_a_sample and sampling.is_random(defaults)
    if may_differ and not (has_one_sample or keeps_to_a_seed):
        return Way.RESAMPLED if model.restores(may_differ=True) else None
    # A restored attempt lacks the logprobs of its first tokens, for which a resume might come to it.
    if not model.restores(may_differ=False) or (has_one_sample and sampling.may_have_logprobs):
        return None
    return Way.RESTORED if repeats else None


def _has_furthest(stream: Stream) -> bool:
    """A resume knows that no client has a later token if it is sure, or has taken a running attempt over.

    It also needs the tokens, from a pod or from its client.
    """
    return not (resume := stream.request.resume) or (
        (stream.running.took_over or (resume.is_sure and not resume.has_ended))
        and (not stream.silent_until or bool(resume.tokens and not resume.sent))
    )


def can_restore(state: ClusterState, way: Way) -> bool:
    """Whether some pod that takes work has the ability just now."""
    return any(
        pod.usable and pod.load.decodes and _restores(pod.load.model, way) for pod in state.pods.values()
    )


def pods_that_cannot_restore(stream: Stream, way: Way, *, may_return: bool) -> set[str]:
    """Those to keep a reply from. One that is moving loses nothing by staying where it is.

    `may_return` says that some pod has lately had the ability.
    """
    has_diverged = stream.running.has_diverged
    is_awaited = (may_return and has_diverged) or can_restore(stream.pool.cluster_state, way)
    most_waits = _PATIENT_WAITS_IF_DIVERGED if has_diverged else _PATIENT_WAITS
    if not stream.is_moving and (stream.waits > most_waits or not is_awaited):
        return set()
    pods = stream.pool.cluster_state.pods
    return {name for name, pod in pods.items() if pod.load.decodes and not _restores(pod.load.model, way)}


def _restores(model: ServedModel | None, way: Way) -> bool:
    return bool(model and model.restores(may_differ=way is Way.RESAMPLED))
