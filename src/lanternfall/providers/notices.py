"""Reads a cloud's notice that it will take this machine back, from the machine's own metadata service.

AWS and Azure only publish a notice, and signal no process. So a pod that is told its cloud asks once a second.
"""

import asyncio
import logging
import math
import random
import re
import time
from collections.abc import Callable
from dataclasses import dataclass
from datetime import datetime
from email.utils import parsedate_to_datetime
from typing import Annotated
from urllib.parse import urlsplit

import aiohttp
import msgspec
from msgspec import Meta, Struct

from lanternfall.config.errors import InputError

log = logging.getLogger(__name__)

POLL_S = 1.0
_TIMEOUT = aiohttp.ClientTimeout(total=3.0)
_TELLING_FAILURES = 5  # In a row. Azure refuses some polls of a busy machine.
_GCP_NOTICE_S = 30.0  # Its notice names no time, and this is the least that it can mean.
# The longest notice is Azure's 15 minutes. A time that is long past was called off, or this would not be running.
_BELIEVED_S = 1200.0


class _Metadata:
    """One machine's metadata service."""

    def __init__(self, session: aiohttp.ClientSession, url: str) -> None:
        self._session, self._url = session, url.rstrip("/")
        self._unix_time = 0.0

    async def ask(self, path: str, headers: dict[str, str], method: str = "GET") -> str:
        async with self._session.request(
            method, self._url + path, headers=headers, allow_redirects=False, raise_for_status=True
        ) as response:
            date = response.headers.get("Date")
            self._unix_time = parsedate_to_datetime(date).timestamp() if date else time.time()
            return await response.text()

    def seconds_until(self, moment: datetime) -> float:
        """By the clock of the service's last answer, since this machine's may be wrong."""
        seconds = moment.timestamp() - self._unix_time
        return seconds if abs(seconds) <= _BELIEVED_S else math.inf


class _InstanceAction(Struct):
    time: Annotated[datetime, Meta(tz=True)]  # Of a stop, a termination or a hibernation.


class _AwsReader:
    """Version 2 of the service, which needs a session's token."""

    _token = ""

    async def seconds_left(self, metadata: _Metadata) -> float:
        lifetime = {"X-aws-ec2-metadata-token-ttl-seconds": "21600"}
        token = self._token or await metadata.ask("/latest/api/token", lifetime, "PUT")
        self._token = ""  # It is kept only while it works.
        try:
            action = await metadata.ask(
                "/latest/meta-data/spot/instance-action", {"X-aws-ec2-metadata-token": token}
            )
        except aiohttp.ClientResponseError as error:
            if error.status != 404:
                raise
            self._token = token
            return math.inf
        return metadata.seconds_until(msgspec.json.decode(action, type=_InstanceAction).time)


class _GcpReader:
    _calm_s = math.inf  # When it last had no notice. One that is read after an outage may be that old.

    async def seconds_left(self, metadata: _Metadata) -> float:
        answer = await metadata.ask("/computeMetadata/v1/instance/preempted", {"Metadata-Flavor": "Google"})
        if {"TRUE": True, "FALSE": False}[answer.strip()]:
            return _GCP_NOTICE_S - max(time.monotonic() - self._calm_s - POLL_S, 0.0)
        self._calm_s = time.monotonic()
        return math.inf


class _ScheduledEvent(Struct, rename="pascal"):
    event_type: str = ""
    resources: list[str] = []
    not_before: str | None = ""  # Empty once it has started.


class _ScheduledEvents(Struct, rename="pascal"):
    events: list[_ScheduledEvent]


class _AzureReader:
    """A machine is shown its neighbours' events too. None is approved, since that would bring it forward."""

    _name = ""

    async def seconds_left(self, metadata: _Metadata) -> float:
        headers, own_name = {"Metadata": "true"}, "/metadata/instance/compute/name"
        if not re.fullmatch(r"[\w.-]+\s*", self._name):
            self._name = await metadata.ask(f"{own_name}?api-version=2021-02-01&format=text", headers)
        answer = await metadata.ask("/metadata/scheduledevents?api-version=2020-07-01", headers)
        times_s = [
            metadata.seconds_until(parsedate_to_datetime(event.not_before)) if event.not_before else 0.0
            for event in msgspec.json.decode(answer, type=_ScheduledEvents).events
            if event.event_type in ("Preempt", "Terminate") and self._name.strip() in event.resources
        ]
        return min(times_s, default=math.inf)


# Each cloud's reader, whose `seconds_left` is infinite while there is no notice, and its usual address.
_CLOUDS: dict[str, tuple[type[_AwsReader | _GcpReader | _AzureReader], str]] = {
    "aws": (_AwsReader, "http://169.254.169.254"),
    "gcp": (_GcpReader, "http://metadata.google.internal"),
    "azure": (_AzureReader, "http://169.254.169.254"),
}


@dataclass(frozen=True)
class NoticeSource:
    cloud: str
    url: str


def notice_source(cloud: str, url: str) -> NoticeSource | None:
    """By the values of `--notices` and `--notices-url`."""
    if not (cloud or url):
        return None
    if cloud not in _CLOUDS:
        raise InputError(f"--notices must be one of {', '.join(_CLOUDS)}, not {cloud or 'left out'}")
    try:
        parts = urlsplit(url := url or _CLOUDS[cloud][1])
        is_url = parts.scheme in ("http", "https") and parts.hostname and parts.port != 0
    except ValueError:
        is_url = False
    if not is_url:
        raise InputError(f"--notices-url must be like http://HOST:PORT, not {url}")
    return NoticeSource(cloud, url)


async def follow_notices(
    source: NoticeSource, stop_within: Callable[[float], None], note_missing: Callable[[bool], None]
) -> None:
    """Passes on the first notice, and any that brings the end nearer. A service that fails stops nothing.

    After each poll, `note_missing` is told whether so many have failed that a notice could be missed.
    """
    reader, gone_s, failures = _CLOUDS[source.cloud][0](), math.inf, 0
    async with aiohttp.ClientSession(timeout=_TIMEOUT) as session:
        metadata = _Metadata(session, source.url)
        while True:
            try:
                # A notice that names no time may be a poll old, and `Date` is rounded down to a second.
                left_s = max(await reader.seconds_left(metadata) - POLL_S, 0.0)
            except (
                aiohttp.ClientError,
                OSError,
                KeyError,
                ValueError,
                OverflowError,
                RecursionError,
            ) as error:
                if not failures:  # Not its `repr`, which would show the token.
                    log.warning("cannot read notices at %s: %s %s", source.url, type(error).__name__, error)
                failures += 1
            else:
                failures = 0
                if time.monotonic() + left_s + 2 * POLL_S < gone_s:
                    gone_s = time.monotonic() + left_s
                    log.warning("the cloud is taking this machine back", extra={"within_s": left_s})
                    stop_within(left_s)
            note_missing(failures >= _TELLING_FAILURES)
            # Azure answers five of a machine's polls a second. At a fixed pace, the same pods would always lose.
            await asyncio.sleep(POLL_S * random.uniform(0.5, 1.5))
