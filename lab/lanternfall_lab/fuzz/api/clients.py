"""Clients that break their connections in every way that the API allows, and note all that they send and get.

A client may leave a connection without its scheduler noticing, as behind a proxy. That connection then goes on,
perhaps with another reply, while the client resumes on the other side of a partition. They use nothing of the
shipped client, and judge nothing but the order of the tokens: `checks` does the rest.
"""

import asyncio
import json
import time
from array import array
from base64 import b64encode
from collections.abc import Callable
from contextlib import suppress
from copy import deepcopy
from dataclasses import dataclass, field
from enum import Enum
from functools import partial
from random import Random
from typing import Any, NamedTuple

from lanternfall_lab.fuzz.api.dialects import OutOfOrder, Reader, body_for
from lanternfall_lab.fuzz.api.pipes import Exchange
from lanternfall_lab.fuzz.api.witness import Run
from lanternfall_lab.fuzz.api.world import World

SILENCE_S = 2.5  # A stream is promised a keep-alive every second.
_LOOK_UP_S, _STOPPING_S = 20.0, 11
_UNREAD_S = 1.5  # For so long a busy scheduler reads tokens, and not the hang-up that came before them.


class Habit(Enum):
    OURS = "has a call key, counts its tries, and says that its event is its latest"
    LATEST = "says that its event is its latest"
    SILENT = "resumes from its latest event, and does not say so"
    REWINDS = "resumes from any event"
    MIXES = "mixes those, truthfully, and counts its tries"
    CARELESS = "mixes those, truthfully, and does not count"
    LIES = "calls any event its latest, in the hope of tokens that are not billed"
    STOCK = "streams, and cannot resume"
    WHOLE = "does not stream"

    @property
    def counts(self) -> bool:
        return self in (Habit.OURS, Habit.MIXES)

    @property
    def resumes(self) -> bool:
        return self not in (Habit.STOCK, Habit.WHOLE)


class LookUp(NamedTuple):
    asked_s: float
    status: int
    answer: dict[str, Any]
    answered_s: float
    scheduler: str


@dataclass
class Connection:
    scheduler: str
    sent_s: float
    start: int  # The position of the event that it resumes from.
    is_resume: bool
    is_latest: bool
    event_age_s: float
    received: int = 0  # The position that its client read it to.
    call: Exchange | None = None


@dataclass
class Client:
    world: World
    rng: Random
    habit: Habit
    body: dict[str, Any]
    tenant: str = "ada"
    allowed_s: float = 50.0
    long_pause_s: float = 5.0  # Most pauses before a resume are shorter.
    gives_up: float = 0.05  # The chance of that, after each broken connection.
    dialect: str = ""  # The path that it calls, if not that of completions.
    text: str = ""  # Its message there. The `prompt` of `body` is then the tokens that this will become.
    image_url: str = ""  # It follows that text.
    sends_text: bool = True  # With each resume.
    leaves_at: Callable[[int], bool] | None = None  # It hangs up once, at the first such position.
    id: str = ""
    tokens: list[int] = field(default_factory=list)  # All that it has ever received, by position.
    events: list[tuple[str, int]] = field(default_factory=list)  # Each id, and its position.
    ending: str = ""  # `completed`, an error's code, `left`, `refused`, or `lost` if it waited in vain.
    usage: dict[str, Any] | None = None
    look_ups: list[LookUp] = field(default_factory=list)
    connections: list[Connection] = field(default_factory=list)
    silences: list[tuple[str, float]] = field(
        default_factory=list
    )  # Each silent scheduler, and when it was left.
    wrongs: list[str] = field(default_factory=list)
    story: list[str] = field(default_factory=list)
    deadline_s: float = 0.0
    tried_s: float = 0.0  # When its last try began.
    accepted_s: float = 0.0  # When it first heard its id. A paused scheduler starts the deadline that late.
    ended_s: float = 0.0
    tries: int = 0
    model: str = ""  # As its reply names it.
    longest_absence_s: float = 0.0  # Between a connection and its resume.
    has_gone_back: bool = False  # After it had said that an event was its latest.
    has_stopped_it: bool = False  # It told the fleet that it had left for good, and came back all the same.
    lied_at: int | None = None  # The lowest position that it has falsely called its latest.
    _has_said_latest: bool = False
    _token_times_s: list[float] = field(default_factory=list)
    _readers: dict[str, Reader] = field(default_factory=dict)  # By event id.
    _reading: tuple[str, asyncio.Timeout] | None = None

    @property
    def name(self) -> str:
        """Its name in a partition."""
        return self.text.partition(" ")[0] or str(self.body["prompt"][0])

    @property
    def runs(self) -> list[Run]:
        return self.world.witness.runs[self.body["prompt"][0]]

    @property
    def answers(self) -> list[dict[str, Any]]:
        return [each.answer for each in self.look_ups if each.status == 200]

    @property
    def is_final(self) -> bool:
        return any(answer["final"] for answer in self.answers)

    def lose_path(self, *, only_if_cut_off: bool) -> None:
        if self._reading and not self._reading[1].expired():
            scheduler, timeout = self._reading
            if not (only_if_cut_off and self.world.can_reach(self.name, scheduler)):
                timeout.reschedule(time.monotonic() + self.rng.uniform(0, 1.5))

    async def run(self, after_s: float) -> None:
        await asyncio.sleep(after_s)
        breaks = self.rng.randrange(5) if self.habit.resumes else self.rng.random() < 0.3
        while not self.ending:
            was_to_leave = self.leaves_at is not None
            await self.try_once(may_break=self.tries < breaks and not was_to_leave)
            may_go_on = self.habit.resumes if self.id else self.habit is Habit.OURS and self.tries < 4
            if not may_go_on or time.monotonic() > self.deadline_s or self.rng.random() < self.gives_up:
                self.ending = self.ending or "left"
            self.ended_s = time.monotonic()
            pauses_s = [0.01, 0.3, 0.3, 2, self.long_pause_s] + [_STOPPING_S] * 3 * (self.habit is Habit.LIES)
            if was_to_leave and not self.leaves_at:
                pauses_s += [self.long_pause_s] * 8
            if (pause_s := self.rng.choice(pauses_s)) == _STOPPING_S and self.events and not self.ending:
                self._stop_its_attempt()
            await asyncio.sleep(pause_s)

    def _stop_its_attempt(self) -> None:
        """A liar does, so that its next resume finds a sound pod that no longer has its reply."""
        headers, self.has_stopped_it = {"Last-Event-ID": self.events[-1][0]}, True
        self.world.call(self.world.schedulers[0], "DELETE /v1/stream", headers, key=self.tenant)
        self._note("stops its attempt")

    def headers(self, event: tuple[str, int] | None, *, is_latest: bool, tries: int) -> dict[str, Any]:
        headers: dict[str, Any] = {"X-Deadline-Ms": round(1000 * self.allowed_s)}
        if self.habit.resumes:
            headers |= {"X-Resumable": 1, "X-Sent-Before": tries}
        if "service_tier" in self.body:
            headers["X-May-Defer"] = 1
        if self.habit is Habit.OURS:
            headers["X-Call-Key"] = self.name
        if event:
            headers |= {"Last-Event-ID": event[0], "X-Is-Latest": int(is_latest)}
        if event and self.sends_text:
            headers["X-Delivered-Text"] = b64encode(array("I", self.tokens[: event[1]]).tobytes()).decode()
        return headers

    async def try_once(self, *, may_break: bool) -> None:
        rng, habit = self.rng, self.habit
        rewinds = habit in (Habit.REWINDS, Habit.LIES) or (
            habit in (Habit.MIXES, Habit.CARELESS) and rng.random() < 0.4
        )
        event = (rng.choice(self.events) if rewinds else self.events[-1]) if self.events else None
        position = event[1] if event else 0
        is_latest = habit is Habit.LIES or (
            habit is not Habit.SILENT and not rewinds and position == len(self.tokens)
        )
        headers = self.headers(event, is_latest=is_latest, tries=self.tries * habit.counts)
        self.has_gone_back |= self._has_said_latest and rewinds
        self._has_said_latest |= bool(event) and is_latest
        if is_latest and position < len(self.tokens):
            self.lied_at = position if self.lied_at is None else min(position, self.lied_at)
        self.tries += 1
        self.tried_s = time.monotonic()
        if event:
            self.longest_absence_s = max(self.longest_absence_s, self.tried_s - self.ended_s)
        if not self.id:
            self.deadline_s = self.tried_s + self.allowed_s
        in_reach = [each for each in sorted(self.world.servers) if self.world.can_reach(self.name, each)]
        scheduler = rng.choice(in_reach or self.world.schedulers)
        body = body_for(self.dialect, self.text, self.body, self.image_url) if self.dialect else self.body
        target = f"POST {self.dialect or '/v1/completions'}"
        event_s = self._token_times_s[position - 1] if position else self.deadline_s - self.allowed_s
        connection = Connection(
            scheduler, self.tried_s, position, bool(event), is_latest, self.tried_s - event_s
        )
        self.connections.append(connection)

        def send() -> Exchange:
            connection.call = self.world.call(scheduler, target, headers, body, self.tenant)
            return connection.call

        self._note(f"asks {scheduler} from {position}, {is_latest=}")
        may_go_unread = bool(event) or habit is Habit.OURS
        if may_break and may_go_unread and rng.random() < 0.08:
            asyncio.get_running_loop().call_later(delay_s := rng.uniform(1, 6), send)
            self._note(f"gives that up, and it takes {delay_s:.2f} s to arrive")
            return
        call = send()
        how = rng.choice(["soon"] * 4 + ["at the end", "unheard"]) if may_break else "never"
        if how == "unheard" and may_go_unread:
            await asyncio.sleep(0.6)
        else:
            patience_s = max(self.deadline_s - time.monotonic(), 0) + 1
            with suppress(TimeoutError):
                async with asyncio.timeout(rng.uniform(0.2, 5) if how == "soon" else patience_s) as timeout:
                    self._reading = scheduler, timeout
                    read = (
                        partial(self._read_dialect, event[0] if event else "") if self.dialect else self.read
                    )
                    await read(call, position, loses_the_end=how == "at the end")
            self._reading = None
            is_overdue = how == "never" and self.id and self.tried_s < self.deadline_s < time.monotonic()
            if not self.ending and (
                is_overdue or (how != "soon" and time.monotonic() >= self.tried_s + patience_s)
            ):
                self.ending = "lost"
        is_noticed = rng.random() < 0.6 and self.world.can_reach(self.name, scheduler)
        self._note(f"has {len(self.tokens)}, {self.ending or how}, {'closes' if is_noticed else 'goes'}")
        if is_noticed:
            call.hang_up()

    async def read(self, call: Exchange, position: int, *, loses_the_end: bool = False) -> None:
        """Reads until the response ends, or a stream falls silent."""
        if not self._reading:  # A story made this connection itself.
            is_resume, is_latest = (
                bool(call.sent_headers.get(name)) for name in ("Last-Event-ID", "X-Is-Latest")
            )
            self.connections.append(
                Connection(call.scheduler, time.monotonic(), position, is_resume, is_latest, 0.0)
            )
        event_id = ""
        while (line := await self._next_line(call)) is not None:
            name, _, value = line.decode().partition(": ")
            if line.startswith(b"{"):
                self._read_whole(call, json.loads(line))
            elif name == "id":
                event_id = value
            elif value == "[DONE]" and not self.ending:
                self._complete(position, is_heard=not loses_the_end)
            elif name == "data" and value != "[DONE]":
                event = json.loads(value)
                is_last = any(choice["finish_reason"] for choice in event.get("choices", ()))
                if is_last and loses_the_end and self.rng.random() < 0.7:
                    return
                position = self._take(event, position)
                self.events += [(event_id, position)] * bool(event_id)
                event_id = ""
                if self._leaves(call, position):
                    return

    async def _read_dialect(
        self, event_id: str, call: Exchange, position: int, *, loses_the_end: bool
    ) -> None:
        reader, event_id = deepcopy(self._readers.get(event_id, Reader())), ""
        while (line := await self._next_line(call)) is not None:
            name, _, value = line.decode().partition(": ")
            if line.startswith(b"{"):
                if "usage" in (response := json.loads(line)):
                    reader.read_whole(response)
                self._read_whole(call, reader.as_completion(response) if reader.id else response)
            elif name == "id":
                event_id = value
            elif name == "data" and (event := json.loads(value))["type"] == "error":
                self._take(event, position)
            elif name == "data":
                try:
                    reader.read(event)
                except OutOfOrder as problem:
                    self.wrongs.append(str(problem))
                if reader.usage and loses_the_end:
                    return
                position = self._take(reader.as_completion(event), position)
                if event_id:
                    self.events.append((event_id, position))
                    self._readers[event_id], event_id = deepcopy(reader), ""
                if reader.has_ended:
                    self._complete(position, is_heard=True)
                elif self._leaves(call, position):
                    return

    def _leaves(self, call: Exchange, position: int) -> bool:
        if not (self.leaves_at and position and self.leaves_at(position)):
            return False
        self.leaves_at = None
        call.hang_up(unread_s=_UNREAD_S)
        return True

    async def _next_line(self, call: Exchange) -> bytes | None:
        if not call.lines.empty():
            return call.lines.get_nowait()
        with suppress(TimeoutError):
            async with asyncio.timeout(SILENCE_S if call.status == 200 or self.events else None):
                return await call.lines.get()
        if self._reading and call.status == 200:
            self.silences.append((self._reading[0], time.monotonic()))
        return None

    def _read_whole(self, call: Exchange, response: dict[str, Any]) -> None:
        if call.status == 200:
            self._complete(self._take(response, 0), is_heard=True)
        elif call.status not in (429, 503):
            self._take(response, 0)
        elif not self.id:
            self.ending = "refused"
        elif call.status == 429:
            self.wrongs.append("a resume got 429")

    def _take(self, event: dict[str, Any], position: int) -> int:
        if "error" in event:
            code = event["error"]["code"]
            self.ending = "" if code == "scheduler_draining" else code
            self.ended_s = time.monotonic()
            return position
        if self.id not in ("", event["id"]):
            self.wrongs.append("a resume came under another id")
        self.id, self.accepted_s = event["id"], self.accepted_s or time.monotonic()
        if self.model not in ("", event["model"]):
            self.wrongs.append("a resume came from another model")
        self.model = event["model"]
        self.usage = event.get("usage") or self.usage
        tokens = [token for choice in event["choices"] for token in choice.get("token_ids") or ()]
        pairs = enumerate(zip(self.tokens[position:], tokens, strict=False), position)
        if any(had != got and self._is_owed(place) for place, (had, got) in pairs):
            self.wrongs.append("a token was changed")
        self.tokens += tokens[len(self.tokens) - position :]
        self._token_times_s += [time.monotonic()] * (len(self.tokens) - len(self._token_times_s))
        if self._reading and tokens:
            self.connections[-1].received = position + len(tokens)
        return position + len(tokens)

    def _is_owed(self, position: int) -> bool:
        """Whether its token there must stay. A liar asks an engine that does not repeat itself for others."""
        return self.world.repeats or self.lied_at is None or position < self.lied_at

    def _complete(self, position: int, *, is_heard: bool) -> None:
        self.ending = "completed" if is_heard else ""
        if position != len(self.tokens) and self._is_owed(position):
            self.wrongs.append("a reply ended before tokens that were received")

    def _note(self, what: str) -> None:
        self.story.append(f"{self.world.clock.now_s:7.3f} s  {what}")

    async def look_up(self) -> None:
        if self.id and (found := await look_up(self.world, self.rng, self.id, self.tenant)):
            self.look_ups.append(found)

    async def keep_looking_up(self) -> None:
        while True:
            await asyncio.sleep(self.rng.uniform(0, 30 if self.is_final else 4))
            await self.look_up()


async def look_up(world: World, rng: Random, request_id: str, tenant: str) -> LookUp | None:
    """Asks any scheduler, and returns `None` if it does not answer."""
    asked_s, scheduler = time.monotonic(), rng.choice(world.schedulers)
    call = world.call(scheduler, f"GET /v1/requests/{request_id}", {}, key=tenant)
    with suppress(TimeoutError):
        async with asyncio.timeout(_LOOK_UP_S):
            if answer := await call.json():
                return LookUp(asked_s, call.status, answer, time.monotonic(), scheduler)
    return None
