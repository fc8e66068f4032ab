"""Holds each tenant to its `max_streams`, and to its part of the memory that open streams' prompts take.

A new request beyond either is refused. A resume is owed an ending, so beyond `max_streams` it gets its `200` and
keep-alives, and waits for one of its tenant's streams to end. The scheduler core hears nothing of it until then,
so hanging up and resuming buys no more work than the limit allows.
"""

import asyncio
import time
from collections import defaultdict
from dataclasses import replace
from math import inf

from lanternfall.api import errors
from lanternfall.api.preprocessor import ParsedRequest
from lanternfall.api.stream import ResponseStream
from lanternfall.api.tenants_keys import Account
from lanternfall.protocol.request import SchedulerInterface


class StreamLimits:
    def __init__(self, scheduler: SchedulerInterface) -> None:
        self._scheduler = scheduler
        # Resumes in order of arrival, each with the timer that ends it before its deadline.
        self._waiting: defaultdict[Account, dict[ResponseStream, asyncio.TimerHandle]] = defaultdict(dict)

    def open(self, parsed: ParsedRequest) -> None:
        """Counts a stream until `close`, or raises its refusal."""
        account, size_bytes = parsed.account, len(parsed.request.tokens)
        if not parsed.resume_token:
            account.check_streams()  # Again, since others may have opened while it was being tokenised.
        if not account.quota.prompt_bytes.has_room(size_bytes):
            raise replace(errors.CROWDED if parsed.resume_token else errors.OVER_QUOTA)
        account.quota.prompt_bytes.add(size_bytes)
        account.open_streams += 1

    def submit(self, stream: ResponseStream) -> None:
        account, request = stream.parsed.account, stream.parsed.request
        limit = account.tenant.max_streams
        if not limit or account.open_streams - len(self._waiting[account]) <= limit:
            self._scheduler.submit(request)
            return
        left_s = request.give_up_s - time.monotonic()
        timer = asyncio.get_running_loop().call_later(left_s, stream.fail, errors.DEADLINE)
        self._waiting[account][stream] = timer
        stream.accept()

    def close(self, stream: ResponseStream) -> None:
        account = stream.parsed.account
        account.quota.prompt_bytes.add(-len(stream.parsed.request.tokens))
        account.open_streams -= 1
        if waiting := self._waiting.get(account):
            if timer := waiting.pop(stream, None):
                timer.cancel()
            # Not at once: the caller may be in the middle of a delivery.
            asyncio.get_running_loop().call_soon(self._start_next, account)

    def review(self) -> None:
        """After limits have changed."""
        for account in list(self._waiting):
            self._start_next(account)

    def _start_next(self, account: Account) -> None:
        waiting = self._waiting[account]
        while waiting and account.open_streams - len(waiting) < (account.tenant.max_streams or inf):
            stream = next(iter(waiting))
            waiting.pop(stream).cancel()
            self._scheduler.submit(stream.parsed.request)
