"""What a market can do to a fleet. Each episode raises `Broken` unless the fleet then does as the manual says."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from random import Random
from time import monotonic

from tools.audit.market.site import FILE_USD, PRICE_EVERY_S, REGIONS, Site, cloud_of
from tools.audit.record import Json

_SOON_S, _MOVE_S = 30.0, 120.0
_STALE_S = 10 * PRICE_EVERY_S + 30
_JOIN_S = 60.0
_ABSURD = ("echo 2000", "echo 0", "echo -2", "echo nan", "echo inf", "echo 1e-9")
_MISSING = ("true", "echo 3; exit 1", "echo '<html>'", "echo 3 4", "echo null", "no-such-command")
_NONSENSE = ((500, ""), (200, "<html>"), (200, "{}"), (200, ""), (302, ""))


class Broken(Exception):
    pass


async def expect(site: Site, what: str, holds: Callable[[Json], object], within_s: float = _SOON_S) -> Json:
    give_up_s, status = monotonic() + within_s, None
    while monotonic() < give_up_s:
        with suppress(OSError):
            if holds(status := await site.status()):
                return status
        await asyncio.sleep(0.5)
    seen = status and (
        _states(status),
        [_price(status, name) for name in REGIONS],
        status["provider_troubles"],
    )
    raise Broken(f"{what}: not within {within_s:.0f} s. Status had {seen}")


def _states(status: Json) -> dict[str, str]:
    return {pod["name"]: pod["state"] for region in status["regions"] for pod in region["pods"]}


def _serving(status: Json, region: str = "") -> list[str]:
    return sorted(
        name for name, state in _states(status).items() if state == "serving" and name.startswith(region)
    )


def _price(status: Json, region: str) -> float | None:
    return next(each["spot_usd_per_hour"] for each in status["regions"] if each["name"] == region)  # type: ignore[no-any-return]


def _shows(region: str, usd: float, trouble: str = "") -> Callable[[Json], bool]:
    """That is the price in use, and that trouble is the only one, in that region."""

    def holds(status: Json) -> bool:
        told = [trouble in each and f" in {region} " in each for each in status["provider_troubles"]]
        return _price(status, region) == usd and told == [True] * bool(trouble)

    return holds


async def calm(site: Site) -> Json:
    for region in REGIONS:
        site.quote(region, f"echo {FILE_USD}")

    def is_calm(status: Json) -> bool:
        return all(_serving(status, region) and _shows(region, FILE_USD)(status) for region in REGIONS)

    return await expect(site, "every region serves at its usual price", is_calm, _MOVE_S)


async def _reclaim(site: Site, rng: Random, pods: list[str]) -> None:
    async def reclaim(pod: str, notice_s: float) -> None:
        gone_s = monotonic() + notice_s
        site.metadata.machines[pod].give_notice(notice_s)
        await expect(site, f"{pod} drains on {cloud_of(pod)}'s notice", lambda s: pod not in _serving(s), 15)
        await asyncio.sleep(gone_s - monotonic())
        if site.take_back(pod):
            raise Broken(f"{pod} still ran at the end of {cloud_of(pod)}'s notice of {notice_s:.0f} s")

    await asyncio.gather(
        *(reclaim(pod, 30 if cloud_of(pod) == "gcp" else rng.uniform(20, 40)) for pod in pods)
    )
    await expect(site, f"{pods} are stopped", lambda _: not {*pods} & {*site.rented()}, _MOVE_S)


async def notice(site: Site, rng: Random) -> str:
    """Up to all of a region's machines are taken back."""
    pods = _serving(await calm(site), rng.choice(REGIONS))
    pods = rng.sample(pods, rng.randint(1, len(pods)))
    await _reclaim(site, rng, pods)
    return ", ".join(f"{pod} on {cloud_of(pod)}" for pod in pods)


async def false_notice(site: Site, rng: Random) -> str:
    """Every metadata service answers nonsense. Pods may still be retired, so their logs are the proof."""
    machines = {pod: site.metadata.machines[pod] for pod in _serving(await calm(site))}
    for machine in machines.values():
        machine.broken, machine.polls = rng.choice(_NONSENSE), 0

    def have_asked(status: Json) -> bool:
        return all(machines[pod].polls >= 4 for pod in machines.keys() & _serving(status))

    await expect(site, "pods go on asking", have_asked)
    for pod, machine in machines.items():
        if "taking this machine back" in (site.folder / f"engines/{pod}/logs/{pod}.log").read_text():
            raise Broken(f"{pod} took {machine.broken} for a notice")
        machine.broken = None
    return f"{len(machines)} machines"


async def lost_boot(site: Site, rng: Random) -> str:
    """A dear region's only machine is taken back, and so is its successor, before that has joined."""
    await calm(site)
    site.quote(region := rng.choice(REGIONS), f"echo {3 * FILE_USD}")
    status = await expect(site, f"{region} shrinks", lambda _: site.sizes()[region] == 1, _MOVE_S)
    (doomed := site.folder / f"doomed-{region}").touch()
    await _reclaim(site, rng, _serving(status, region))
    await expect(site, "a successor is ordered", lambda _: not doomed.exists())
    await expect(site, "a stand-in serves", lambda s: _serving(s, region), _JOIN_S + _SOON_S)
    return region


async def rise(site: Site, rng: Random) -> str:
    """The larger region's price rises threefold, by its command or by `prices set`."""
    await calm(site)
    ((region, _),), is_set = site.sizes().most_common(1), rng.random() < 0.5
    if is_set:
        await site.run("prices", "set", region, "spot", str(3 * FILE_USD))
    else:
        site.quote(region, f"echo {3 * FILE_USD}")
    if restarts := rng.random() < 0.5:
        site.restart_controller()
    await expect(site, "the new price is used", _shows(region, 3 * FILE_USD), 2 * _SOON_S)
    await expect(site, "pods move", lambda _: site.sizes()[region] == 1 < len(site.rented()) - 1, _MOVE_S)
    await site.run("prices", "clear", region, "spot")
    return f"{region}, by {'hand' if is_set else 'its command'}{', with a new controller' * restarts}"


async def _bad_quote(site: Site, rng: Random, script: str) -> tuple[str, float]:
    await calm(site)
    region, usd = rng.choice(REGIONS), rng.choice((1.5, 2.25, 2.5))
    site.quote(region, f"echo {usd}")
    await expect(site, "a good price is used", _shows(region, usd))
    site.quote(region, script)
    await expect(site, f"`{script}` is not believed", _shows(region, usd, "its command gave no price"))
    return region, usd


async def absurd(site: Site, rng: Random) -> str:
    await _bad_quote(site, rng, script := rng.choice(_ABSURD))
    return script


async def missing(site: Site, rng: Random) -> str:
    await _bad_quote(site, rng, script := rng.choice(_MISSING))
    return script


async def stale(site: Site, rng: Random) -> str:
    """A command fails for long, and then a price that was set in its place expires."""
    region, _ = await _bad_quote(site, rng, rng.choice(_ABSURD + _MISSING))
    await expect(site, "its last price lapses", _shows(region, FILE_USD, "is stale"), _STALE_S + _SOON_S)
    await site.run("prices", "set", region, "spot", "3", f"--hours={20 / 3600}")
    await expect(site, "a price that was set is used", _shows(region, 3, "the one that was set"))
    await expect(site, "and lapses", _shows(region, FILE_USD, "was set is stale"), 20 + _SOON_S)
    await site.run("prices", "clear", region, "spot")
    return region


EPISODES: dict[str, Callable[[Site, Random], Awaitable[str]]] = {
    each.__name__.replace("_", "-"): each
    for each in (notice, false_notice, lost_boot, rise, absurd, missing, stale)
}
