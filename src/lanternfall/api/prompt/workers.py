"""Request handling that is too slow for one turn of the event loop.

The loop that reads requests also writes every stream's tokens, so any wait on it shows as inter-token latency.
Look-ups, large bodies and prompts that an engine must render therefore run as tasks, each charged to its
caller's quota.
"""

import asyncio
import logging
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass, field, replace
from functools import partial
from hashlib import blake2s
from typing import TYPE_CHECKING, Any, NamedTuple, TypeVar
from weakref import WeakKeyDictionary

import msgspec

from lanternfall.api import errors
from lanternfall.api.dialects.base import Dialect
from lanternfall.api.errors import BUG, CROWDED, ApiError
from lanternfall.api.http.admission import MAX_WAIT_FOR_CPU_S
from lanternfall.api.http.connection import HttpConnection
from lanternfall.api.http.request import HttpRequest
from lanternfall.api.intake import ParsedRequest, Preprocessor
from lanternfall.api.models import ApiModel
from lanternfall.api.tenants.accounts import Account
from lanternfall.api.tenants.geos import Geographies
from lanternfall.api.tenants.quotas import PoolUsage, Quota
from lanternfall.api.turns import Line
from lanternfall.api.window import OVERFLOW, overflow, prompt_too_long
from lanternfall.protocol.pieces import PieceSender, pieces_of
from lanternfall.protocol.residency import Residency
from lanternfall.protocol.serving import Render, Rendered

if TYPE_CHECKING:
    from lanternfall.scheduler.scheduler import Scheduler
    from lanternfall.scheduler.state.pods import PodState


log = logging.getLogger(__name__)

T = TypeVar("T")

# Tokenising one endless word of this size took 52 ms, and one of 4 MiB 3.3 s, which no stream may wait for.
INLINE_BODY_BYTES = 256 * 1024
_MAX_THREADS, _MAX_WAIT_FOR_THREAD_S = 64, 20.0
_MIN_TASK_BYTES = 8192  # About what a task and its frames take.
_COSTLY_CPU_SHARE, _LEAST_WATCH_S = 0.2, 0.1


def weigh_body(http: HttpRequest, renderings: int) -> int:
    """The size that it counts as: one that may be read many times goes to a thread sooner."""
    return max(len(http.body), min(len(http.body) * renderings, INLINE_BODY_BYTES + 1))


class _Worker:
    """Runs one job at a time on a thread, and rests after each to keep to its quota's share of a core.

    Resumes go first, by deadline.
    """

    def __init__(self, threads: ThreadPoolExecutor) -> None:
        self._threads, self._is_taken = threads, False
        self._line: Line[asyncio.Event] = Line()
        self._rested_s = 0.0
        self._job: Future[Any] | None = None

    async def run(self, connection: HttpConnection, quota: Quota, work: Callable[[], T]) -> T:
        def timed() -> T:
            started_s = time.thread_time()
            try:
                return work()
            finally:
                rest_s = (time.thread_time() - started_s) * (1 / quota.cpu.share - 1)
                self._rested_s = time.monotonic() + rest_s

        give_up_s = time.monotonic() + _MAX_WAIT_FOR_THREAD_S
        async with self._turn(connection.last_call.deadline_s if connection.last_call else None):
            if abandoned := self._job:  # It is still running.
                with suppress(Exception):
                    await asyncio.wrap_future(abandoned)
            if connection.closing or max(self._rested_s, time.monotonic()) > give_up_s:
                raise replace(CROWDED)
            await asyncio.sleep(self._rested_s - time.monotonic())
            job = self._threads.submit(timed)
            self._job = job
            job.add_done_callback(self._forget)  # Its result holds a prompt.
            return await asyncio.wrap_future(job)

    @asynccontextmanager
    async def _turn(self, resume_deadline_s: float | None) -> AsyncIterator[None]:
        self._line.join(given := asyncio.Event(), resume_deadline_s)
        self._give_turn()
        try:
            await given.wait()
            yield
        finally:
            self._line.pop(given, None)
            self._is_taken &= not given.is_set()
            self._give_turn()

    def _give_turn(self) -> None:
        if self._line and not self._is_taken:
            self._is_taken = True
            self._line.take_next().set()

    def _forget(self, job: Future[Any]) -> None:
        self._job = None


class _Clocks(NamedTuple):
    wall_s: float
    cpu_s: float

    @classmethod
    def now(cls) -> "_Clocks":
        return cls(time.monotonic(), time.thread_time())


@dataclass(slots=True)
class _Turn:
    lock: asyncio.Lock = field(default_factory=asyncio.Lock)
    rested_s: float = 0.0


class TaskPool:
    """Runs those tasks. Each owes a connection its response, and is charged to a quota until it has sent it.

    Large bodies go to threads, of which a quota holds one at most. Tokenising cannot be interrupted, so with
    few threads one caller's worst case would be everybody's wait.
    """

    def __init__(self) -> None:
        self.tasks: set[asyncio.Task[None]] = set()
        self._threads = ThreadPoolExecutor(_MAX_THREADS)
        self._workers = WeakKeyDictionary[Quota, _Worker]()
        self._turns, self._since = WeakKeyDictionary[Quota, _Turn](), _Clocks.now()
        self._backlogs = WeakKeyDictionary[Quota, asyncio.Lock]()

    def start(
        self, connection: HttpConnection, usage: PoolUsage, amount: int, handle: Callable[[], Awaitable[None]]
    ) -> None:
        if not usage.has_room(amount):
            raise replace(CROWDED)
        usage.add(amount)
        task = asyncio.create_task(_answer(connection, handle))
        self.tasks.add(task)
        task.add_done_callback(self.tasks.discard)
        task.add_done_callback(lambda _: usage.add(-amount))

    async def in_turn(
        self, connection: HttpConnection, work: Callable[[], Awaitable[T]], *, is_remote: bool = False
    ) -> T:
        """For work that its caller can make costly: one at a time, with a pause after each.

        It costs the CPU time that this thread takes beyond its usual, or all of its time if it `is_remote`.
        """
        quota, give_up_s = connection.quota, time.monotonic() + MAX_WAIT_FOR_CPU_S
        turn = self._turns.setdefault(quota, _Turn())
        async with turn.lock:
            if connection.closing or max(turn.rested_s, time.monotonic()) > give_up_s:
                raise replace(CROWDED)
            await asyncio.sleep(turn.rested_s - time.monotonic())
            usual_share, clocks = self._usual_share(), _Clocks.now()
            try:
                return await work()
            finally:
                self._since = ended = _Clocks.now()
                took_s = ended.wall_s - clocks.wall_s
                cost_s = took_s if is_remote else ended.cpu_s - clocks.cpu_s - usual_share * took_s
                turn.rested_s = ended.wall_s + cost_s * (1 / _COSTLY_CPU_SHARE - 1)

    def _usual_share(self) -> float:
        """Of a core, since such work last ended. The loop goes on with that much while the next waits."""
        now = _Clocks.now()
        return (now.cpu_s - self._since.cpu_s) / max(now.wall_s - self._since.wall_s, _LEAST_WATCH_S)

    async def work(self, connection: HttpConnection, size_bytes: int, work: Callable[[], T]) -> T:
        """As `read`, for a task that has already started."""
        quota = connection.quota
        if size_bytes > INLINE_BODY_BYTES:
            return await self._workers.setdefault(quota, _Worker(self._threads)).run(connection, quota, work)
        if not quota.cpu.is_free(time.monotonic()):
            # The gate saw none of this cost, and may have let a whole queue in. So it goes on one turn at a time.
            async with self._backlogs.setdefault(quota, asyncio.Lock()):
                await asyncio.sleep(0)
        started_s, cpu_s = time.monotonic(), time.thread_time()
        try:
            return work()
        finally:
            quota.cpu.charge(started_s, cpu_s=time.thread_time() - cpu_s)

    def finish(
        self,
        connection: HttpConnection,
        size_bytes: int,
        work: Callable[[], Awaitable[T]],
        then: Callable[[T], None],
    ) -> None:
        """Holds a body of that size while `work` runs, and goes on only if the client is still there."""

        async def handle() -> None:
            last_call = connection.last_call
            try:
                async with asyncio.timeout(last_call.left_s if last_call else None):
                    result = await work()
            except TimeoutError:
                if last_call is None:
                    raise
                raise replace(last_call.error) from None
            if not connection.closing:
                then(result)

        held_bytes = max(size_bytes, _MIN_TASK_BYTES) + connection.head_held_bytes
        self.start(connection, connection.quota.buffered_bytes, held_bytes, handle)

    def read(
        self, connection: HttpConnection, size_bytes: int, work: Callable[[], T], then: Callable[[T], None]
    ) -> None:
        """Works on a body at once if it is small, and otherwise on a thread: the tokenizer releases the GIL."""
        if size_bytes <= INLINE_BODY_BYTES:
            then(work())
        else:
            self.finish(connection, size_bytes, partial(self.work, connection, size_bytes, work), then)


async def _answer(connection: HttpConnection, handle: Callable[[], Awaitable[None]]) -> None:
    try:
        await handle()
    except ApiError as error:
        connection.refuse(error)
    except Exception:
        log.exception("a request could not be handled")
        connection.refuse(BUG)


_FIRST_TIMEOUT_S = 0.5  # Then another pod is asked as well, and the wait doubles.
_MAX_TIMEOUT_S = 4.0
_MAX_WAIT_S = 20.0
_MIN_RESUME_WAIT_S = 0.1  # One that comes late may still be owed the end of a reply that completed.
_AWAIT_PODS_S, _POLL_S = 1.0, 0.05
_MAX_FAILURES = 4
_RENDER_S_PER_BYTE = 5e-6  # Twice what the costliest text took. A pod is given that much longer to answer.
_IMAGES_S = 3.0  # And this much, for images.
_LONG_BODY_BYTES, _LONG_POLL_S = 16 * 1024, 0.01
_ALWAYS_RENDERED_BYTES = 200_000  # They take an engine about 0.2 s.
_MOST_BYTES_PER_TOKEN = 8  # About twice what prose has.
MAX_UNAUTHENTICATED_RENDER_BYTES = 64 * 1024
_NEEDS_KEY = ApiError(
    413, "body_too_large", f"A body of over {MAX_UNAUTHENTICATED_RENDER_BYTES} bytes needs a key here."
)


@dataclass(slots=True)
class _Job:
    """A body that an engine is taken to be working on. It cannot be withdrawn, so it outlasts its request."""

    quota: Quota
    pod: str
    is_long: bool
    until_s: float


class EngineRendering:
    """Has a real engine render and tokenise every prompt that comes as text.

    vLLM reshapes a conversation before its template sees it, by rules that depend on its version, its flags and
    even the words of a message. No copy of those rules stays right, so a scheduler asks any pod, which asks its
    engine. The answer is then routed, chunked and handed off as token ids, like any other prompt.

    An engine renders on one thread, and in order. So if there are several tenants, one's long bodies may occupy
    only half of the pods, the same half for every scheduler. Everybody's next body goes to a pod that is not known
    to have a long one.
    """

    def __init__(
        self,
        scheduler: "Scheduler",
        preprocessor: Preprocessor,
        task_pool: TaskPool,
        geographies: Geographies,
    ) -> None:
        self._geographies = geographies
        self._scheduler, self._preprocessor, self._task_pool = scheduler, preprocessor, task_pool
        self._answers: dict[int, asyncio.Queue[Rendered]] = {}
        self._jobs: dict[tuple[int, str], _Job] = {}  # By the id of the `Render`, and the pod.
        self._pieces = PieceSender(scheduler, gives_way=True)
        scheduler.handlers[Rendered] = self._on_rendered

    async def parse(
        self,
        connection: HttpConnection,
        http: HttpRequest,
        account: Account,
        dialect: Dialect,
        model: ApiModel | None = None,
    ) -> ParsedRequest:
        work = self._worker(connection, http, self._preprocessor.most_renderings(http, account))
        model, ask = await self._to_render(connection, work, http, account, dialect, model)
        parsed = partial(self._preprocessor.parse, http, account, dialect, model=model)
        if ask is None:
            return await work(parsed)
        time_left_s = partial(self._preprocessor.time_left_s, http, account)
        if not (resumed := self._preprocessor.resumed_id(http, account)):
            await self._await_server(connection, account.name, ask, time_left_s())
        elif not ask.image_chat:
            # An event id is signed over its prompt, so it proves our own rendering right. That needs no engine
            # to be alive, and keeps the date that a template printed before midnight.
            with suppress(ApiError):
                return await work(parsed)
        wait_s = max(time_left_s(), _MIN_RESUME_WAIT_S) if resumed else min(time_left_s(), _MAX_WAIT_S)
        answer = await self._render(connection, account.name, ask, wait_s, resumed.id if resumed else "")
        if answer.habits:
            model.template.habits = answer.habits
            return await self.parse(connection, http, account, dialect, model)
        return await work(partial(parsed, rendered=answer.prompt, image_chat=ask.image_chat))

    async def _to_render(
        self, connection: HttpConnection, work: Callable[..., Any], *request: Any
    ) -> tuple[ApiModel, Render | None]:
        model, ask, check_images = await work(partial(self._preprocessor.to_render, *request))
        if check_images:
            ask.image_chat = await self._task_pool.work(connection, INLINE_BODY_BYTES + 1, check_images)
        return model, ask

    async def preview(
        self, connection: HttpConnection, http: HttpRequest, account: Account | None, dialect: Dialect | None
    ) -> bytes:
        work, rendered = self._worker(connection, http), None
        if not account and len(http.body) > MAX_UNAUTHENTICATED_RENDER_BYTES:
            raise replace(_NEEDS_KEY)
        model, ask = await self._to_render(connection, work, http, account, dialect)
        if ask:
            ask = msgspec.structs.replace(ask, only_counts=True)
            render = partial(self._render, connection, account.name if account else "", ask, _MAX_WAIT_S)
            # A caller with no key may keep only a small share of one engine's renderer busy.
            answer = await (
                render() if account else self._task_pool.in_turn(connection, render, is_remote=True)
            )
            if answer.habits:
                model.template.habits = answer.habits
                return await self.preview(connection, http, account, dialect)
            rendered = answer.prompt
        return await work(partial(self._preprocessor.preview, http, account, dialect, rendered, model))

    async def _await_server(
        self, connection: HttpConnection, tenant: str, ask: Render, within_s: float
    ) -> None:
        """Waits in the model's queue for a server, if it has none and one is promised."""
        is_over = asyncio.Event()
        pool = self._scheduler.pools.get(ask.model)
        if pool and pool.unserved.join(
            tenant, is_over.set, lambda: not (connection.closing or is_over.is_set()), ask.residency, within_s
        ):
            try:
                await asyncio.wait_for(is_over.wait(), within_s)
            except TimeoutError:
                raise replace(errors.NO_PODS) from None
            finally:
                is_over.set()

    def _worker(
        self, connection: HttpConnection, http: HttpRequest, renderings: int = 1
    ) -> Callable[[Callable[[], T]], Awaitable[T]]:
        return partial(self._task_pool.work, connection, weigh_body(http, renderings))

    async def _render(
        self, connection: HttpConnection, tenant: str, ask: Render, wait_s: float, resumed_id: str = ""
    ) -> Rendered:
        """Returns the prompt, or else the habits of the engine's template."""
        is_shared = connection.quota.cpu.share < 1
        if is_shared and not resumed_id:
            self._check_size(ask.model, len(ask.body))
        ask = msgspec.structs.replace(ask, id=self._scheduler.io.rng.getrandbits(63), is_shared=is_shared)
        self._answers[ask.id] = asyncio.Queue()
        try:
            async with asyncio.timeout(wait_s):
                await (renders := connection.quota.renders).acquire()
                try:
                    return await self._ask_pods(connection, tenant, ask, is_resume=bool(resumed_id))
                finally:
                    self._release_when_done(ask.id, renders)
        except TimeoutError:
            error = errors.DEADLINE.for_a_resume() if resumed_id else errors.BUSY
            raise replace(error, ends_stream_of=resumed_id) from None
        finally:
            del self._answers[ask.id]

    def _check_size(self, model: str, size_bytes: int) -> None:
        """Every tenant waits while a lone engine renders, so it is sent no more than its window could hold."""
        most_bytes = max(
            _MOST_BYTES_PER_TOKEN * self._scheduler.engine_window_tokens(model), _ALWAYS_RENDERED_BYTES
        )
        state = self._scheduler.fleet_state.of_model.get(model)
        if size_bytes > most_bytes and state and len(state.pods) == 1:
            problem = f"Tenants share one engine, so a text may have {most_bytes} bytes. Send token ids."
            raise overflow(problem, None)

    def _release_when_done(self, ask_id: int, renders: asyncio.Semaphore) -> None:
        """Otherwise a caller with a deadline of a millisecond could queue any amount at the engines."""
        if ends_s := [job.until_s for (job_id, _), job in self._jobs.items() if job_id == ask_id]:
            asyncio.get_running_loop().call_later(max(ends_s) - time.monotonic(), renders.release)
        else:
            renders.release()

    def _long_jobs(self) -> list[_Job]:
        now_s = time.monotonic()
        self._jobs = {key: job for key, job in self._jobs.items() if job.until_s > now_s}
        return [job for job in self._jobs.values() if job.is_long]

    def _has_half_of_pods(self, quota: Quota, ask: Render) -> bool:
        held = sum([job.quota is quota for job in self._long_jobs()])
        return (
            held > 0
            and quota.cpu.share < 1
            and 2 * (held + 1) > len(self._usable_pods(ask.model, ask.residency))
        )

    async def _ask_pods(
        self, connection: HttpConnection, tenant: str, ask: Render, is_resume: bool
    ) -> Rendered:
        asked: list[str] = []
        timeout_s, failures, had_pod_s = _FIRST_TIMEOUT_S, 0, time.monotonic()
        quota, is_long = connection.quota, len(ask.body) > _LONG_BODY_BYTES or bool(ask.image_chat)
        while not connection.closing:
            if is_long and self._has_half_of_pods(quota, ask):
                await asyncio.sleep(_LONG_POLL_S)
                continue
            caller = self._scheduler.tenants.with_id(tenant)
            if caller and caller.geos and (error := self._geographies.change_since(caller, ask.residency)):
                raise error
            pods = self._usable_pods(ask.model, ask.residency)
            if is_long and quota.cpu.share < 1:
                pods.sort(key=lambda each: blake2s(f"{tenant}\0{each.name}".encode()).digest())
                del pods[max(len(pods) // 2, 1) :]
            if (pod := self._choose_pod(pods, asked)) is None:
                if not is_resume and time.monotonic() - had_pod_s > _AWAIT_PODS_S:
                    raise replace(errors.NO_PODS)
                await asyncio.sleep(_POLL_S)
                continue
            asked.append(pod)
            wait_s = timeout_s + len(ask.body) * _RENDER_S_PER_BYTE + _IMAGES_S * bool(ask.image_chat)
            job = self._jobs[ask.id, pod] = _Job(quota, pod, is_long, time.monotonic() + wait_s)
            await self._send(job, ask, wait_s)
            try:
                answer = await asyncio.wait_for(self._answers[ask.id].get(), wait_s)
            except TimeoutError:
                timeout_s = min(2 * timeout_s, _MAX_TIMEOUT_S)
            else:
                if answer.prompt or answer.habits:
                    return answer
                failures += 1
                if (failure := answer.failure) and failure.code == OVERFLOW:
                    field = "messages" if ask.is_for_chat_route else "prompt"
                    declared = self._scheduler.config.fleet.model_named.get(ask.model)
                    known = self._scheduler.engine_window_tokens(ask.model)
                    raise prompt_too_long(
                        field, None, min(known, declared.window_tokens if declared else known)
                    )
                if failure and (failure.is_permanent or failures >= _MAX_FAILURES):
                    raise ApiError(failure.status, failure.code, failure.message, failure.param)
                await asyncio.sleep(_POLL_S * failures)
            had_pod_s = time.monotonic()
        raise replace(errors.HUNG_UP)

    async def _send(self, job: _Job, ask: Render, wait_s: float) -> None:
        """The time for an answer counts from the last piece."""
        if len(ask.image_chat) <= _LONG_BODY_BYTES:
            self._scheduler.io.send(job.pod, ask)
            return
        self._pieces.send(job.pod, self._scheduler.region_of(job.pod), ask.id, iter(pieces_of(ask, ask.id)))
        try:
            while self._pieces.is_sending(ask.id):
                job.until_s = time.monotonic() + wait_s
                await asyncio.sleep(_LONG_POLL_S)
        finally:
            self._pieces.cancel(ask.id)

    def _usable_pods(self, model: str, residency: Residency | None = None) -> list["PodState"]:
        """A draining pod will do."""
        state = self._scheduler.fleet_state.of_model.get(model)
        regions = list(state.regions.values()) if state else []
        if residency:
            regions = [region for region in regions if residency.allows(region.spec.name)]
        return [pod for region in regions for pod in region.working_set if pod.up and not pod.load.fault]

    def _choose_pod(self, pods: list["PodState"], asked: list[str]) -> str | None:
        """One of the nearest, among those that have been asked least and are not busy."""
        rng, busy = self._scheduler.io.rng, {job.pod for job in self._long_jobs()}
        ranked = [
            (asked.count(pod.name), pod.name in busy, pod.region.rtt_s, rng.random(), pod.name)
            for pod in pods
        ]
        return min(ranked)[-1] if ranked else None

    def _on_rendered(self, pod: str, answer: Rendered) -> None:
        self._jobs.pop((answer.id, pod), None)
        if answers := self._answers.get(answer.id):
            answers.put_nowait(answer)
