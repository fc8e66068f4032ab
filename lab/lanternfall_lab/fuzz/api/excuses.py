"""The documented limits of the promises. Each holds only for a request that the witness saw a fault touch."""

from lanternfall_lab.fuzz.api.clients import Client, Connection, Habit, LookUp
from lanternfall_lab.fuzz.api.world import STORE, World

_RUNS_ON_S = 60.0  # How long an attempt outlives its connection.
_LATEST_FOR_S = 28.0  # A resume from an older event is checked, whatever its client says.
_FAILURES_FOR_AN_ERROR = 2
_RECOVERY_S = 6.0  # From the end of a fault until its victims are trusted with work again.
_MARGIN_S = 2.5  # For admission, and for the error that is sent before a deadline.
_STORE_RETURNS_S = 3.0
_DEBT_S = 20.0  # Two tenants may each owe 10 s of the one share of the CPU.


def may_fail_in_engines(client: Client) -> bool:
    return sum(run.is_broken for run in client.runs) >= _FAILURES_FOR_AN_ERROR


def is_checked(connection: Connection) -> bool:
    """Whether it is a resume that must match all that any connection was sent."""
    return connection.is_resume and not (connection.is_latest and connection.event_age_s < _LATEST_FOR_S)


def may_differ(client: Client) -> bool:
    """Whether it asks for no particular reply, or has chosen to let its reply be continued."""
    return client.body.get("on_engine_loss") == "continue" or not client.body.keys() & {"seed", "temperature"}


def may_mismatch(client: Client) -> bool:
    """Whether its reply had to be made again, by an engine that does not repeat itself."""
    if client.world.repeats:
        return False
    if client.lied_at is not None or client.id in client.world.witness.unkept:
        return True
    if is_checked(client.connections[-1]) and is_in_a_gap(client):
        return True
    if was_overtaken(client) and _was_touched(client):
        return True
    can_go_on = not (client.dialect or client.body.keys() & {"seed", "temperature", "logprobs"})
    if can_go_on and not is_checked(client.connections[-1]):
        return False
    is_restored = may_differ(client) and all(engine.has_plugin for engine in client.world.engines)
    if is_restored and not is_checked(client.connections[-1]):
        return False
    needs_its_attempt = bool(client.body.keys() & {"seed", "temperature", "logprobs", "tools"})
    has_let_it_end = client.longest_absence_s > _RUNS_ON_S or client.has_stopped_it
    return _lost_an_attempt(client) or (needs_its_attempt and has_let_it_end)


def was_overtaken(client: Client) -> bool:
    """Such a resume looks like a late try, which gives way to the connection that its client had left."""
    return client.has_gone_back and not client.habit.counts


def came_back_too_late(client: Client) -> bool:
    """Whether its completed reply's copies were gone, and it resumed when that completion may have been final."""
    last = client.connections[-1]
    return (
        client.id in client.world.witness.unkept and last.event_age_s >= _LATEST_FOR_S and not last.is_latest
    )


def _lost_an_attempt(client: Client) -> bool:
    between, schedulers = client.world.witness.between, {each.scheduler for each in client.connections}
    return any(
        run.is_broken or between([run.pod], schedulers, run.from_s, client.ended_s) for run in client.runs
    )


def _was_touched(client: Client) -> bool:
    world, schedulers = client.world, {each.scheduler for each in client.connections}
    during = client.connections[0].sent_s, max(client.deadline_s, client.ended_s)
    return _lost_an_attempt(client) or bool(world.witness.between(schedulers, world.everyone, *during))


def may_time_out(client: Client, reply_tokens: int) -> bool:
    """Whether its last connection had too little time, once its scheduler could reach all that it needed."""
    world, last = client.world, client.connections[-1]
    if not world.repeats and is_checked(last) and is_in_a_gap(client):
        return True
    strikes = world.witness.between(
        [last.scheduler], world.everyone, last.sent_s - _RECOVERY_S, client.ended_s
    )
    from_s = max([last.sent_s, *(each.until_s + _RECOVERY_S for each in strikes)])
    if "service_tier" in client.body:  # Deferred work may wait for three quarters of its time.
        from_s = max(from_s, client.accepted_s or client.deadline_s - client.allowed_s / 4)
    return client.deadline_s - from_s < _MARGIN_S + reply_tokens * world.token_s


def is_in_a_gap(client: Client) -> bool:
    """Whether a resume of it may have been known only to two recorders whose disks cannot be believed."""
    arrived_s = client.deadline_s - client.allowed_s
    return client.habit.resumes and any(arrived_s <= at_s for at_s in client.world.witness.gaps_s)


def is_lost(client: Client, connection: Connection) -> bool:
    losses = client.world.witness.losses[client.id]
    return any(each.scheduler == connection.scheduler and each.at_s >= connection.sent_s for each in losses)


def may_have_rival(client: Client) -> bool:
    """Without a count of its tries, nobody can tell which of two replies a client went on to read."""
    return (
        not client.world.repeats
        and client.habit.resumes
        and client.habit is not Habit.OURS
        and len(client.runs) > 1
        and _was_touched(client)
    )


def may_be_in_doubt(client: Client) -> bool:
    return bool(client.world.witness.losses[client.id]) or is_in_a_gap(client) or may_have_rival(client)


def may_be_silent(world: World, scheduler: str, from_s: float, until_s: float) -> bool:
    return bool(world.witness.between([scheduler], [scheduler], from_s, until_s))


def may_be_put_off(client: Client, look_up: LookUp) -> bool:
    """A scheduler may say `429` to the tenant that floods it, and `503` while it cannot reach the store."""
    witness = client.world.witness
    if look_up.status == 429:
        floods = witness.floods[client.tenant, look_up.scheduler]
        return any(each.from_s <= look_up.answered_s <= each.until_s + _DEBT_S for each in floods)
    during = look_up.asked_s - _STORE_RETURNS_S, look_up.answered_s
    return look_up.status == 503 and bool(witness.between([look_up.scheduler], [STORE], *during))
