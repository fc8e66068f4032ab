"""Keeps a reply that breaks its JSON schema from completing.

Each grammar backend passes over some keywords, such as `not`, or whatever stands beside a `$ref` or an `enum`.
Models mostly keep to those unforced, so such a schema is served, and its reply is validated before it ends.
"""

import asyncio
import pickle
import subprocess
import sys
from collections import defaultdict
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any, NamedTuple
from weakref import WeakValueDictionary

import msgspec

from lanternfall.engine.remote.errors import EngineError
from lanternfall.protocol.reply import Delta, EngineFailure
from lanternfall.protocol.sampling import Passthrough


class Promised(NamedTuple):
    """The schemas that a request's reply must keep to. Its fields may have any shape, as the engine checks them."""

    field: str  # The one that has the schema of its text, if any does.
    schema: Any
    strict_tools: dict[str, Any]
    stop_tokens: Any
    regex: Any

    @classmethod
    def of(cls, passthrough: Passthrough) -> "Promised":
        fields = msgspec.json.decode(passthrough.fields)
        schemas = {
            "response_format": member(fields, "response_format", "json_schema", "schema"),
            "structured_outputs": parsed(member(fields, "structured_outputs", "json")),
        }
        has_schema = member(fields, "response_format", "type") == "json_schema"
        field = "response_format" if has_schema else "structured_outputs"
        functions = [member(tool, "function") for tool in fields.get("tools") or ()]
        named, is_off = member(fields, "tool_choice", "function", "name"), fields.get("tool_choice") == "none"
        strict_tools = {
            str(each.get("name")): each.get("parameters") or {}
            for each in functions
            if member(each, "strict") and not is_off and named in (None, each.get("name"))
        }
        schema = schemas[field]
        stop_tokens, regex = fields.get("stop_token_ids") or (), member(fields, "structured_outputs", "regex")
        return cls(field * (schema is not None or bool(regex)), schema, strict_tools, stop_tokens, regex)

    def texts_in(self, choices: Iterable[bytes]) -> Iterator[tuple[str, list[str], Any]]:
        """Yields a field, the texts that its schema governs, and that schema. A choice that was cut has none."""
        contents, endings = defaultdict[int, list[str]](list), list[dict[str, Any]]()
        calls = defaultdict[int, defaultdict[int, list[Any]]](lambda: defaultdict(list))
        for choice in map(msgspec.json.decode, choices):
            index, said = choice["index"], choice.get("delta") or choice.get("message") or {}
            contents[index].append(choice.get("text") or said.get("content") or "")
            for place, call in enumerate(said.get("tool_calls") or ()):
                calls[index][call.get("index", place)].append(call.get("function") or {})
            endings += [choice] * (choice.get("finish_reason") in ("stop", "tool_calls"))
        texts, arguments = list[str](), defaultdict[str, list[str]](list)
        for ending in endings:
            if isinstance(cause := ending.get("stop_reason"), str) or cause in self.stop_tokens:
                continue
            if not calls[index := ending["index"]]:
                texts.append("".join(contents[index]))
            for parts in calls[index].values():
                name, text = (
                    "".join([each.get(key) or "" for each in parts]) for key in ("name", "arguments")
                )
                arguments[name].append(text or "{}")
        schema = self.schema
        if schema is None and self.regex:
            # Guidance says nothing if it cannot compile a regex. A parser may have trimmed any other reply.
            schema, texts = {"pattern": self.regex}, ['""'] * ("" in texts)
        if self.field and texts:
            yield self.field, texts, schema
        yield from (
            ("tools", arguments[name], of) for name, of in self.strict_tools.items() if name in arguments
        )


def member(value: Any, *path: str) -> Any:
    for name in path:
        value = value.get(name) if isinstance(value, dict) else None
    return value


def parsed(value: Any) -> Any:
    """A scheduler has checked that such a string is JSON."""
    return msgspec.json.decode(value) if isinstance(value, str) else value


class Validation:
    """Tenants take turns at one process, which starts with the first reply that has a schema."""

    def __init__(self) -> None:
        self._thread = ThreadPoolExecutor(1)
        self._child: subprocess.Popen[bytes] | None = None
        self._turns = WeakValueDictionary[str, asyncio.Lock]()

    async def check(self, tenant: str, passthrough: Passthrough, deltas: list[Delta]) -> None:
        promised = Promised.of(passthrough)
        if not (promised.field or promised.strict_tools):
            return
        choices = [delta.choice for delta in deltas]
        choices = b"".join(choices).splitlines() if passthrough.is_whole else choices
        for field, texts, schema in promised.texts_in(choices):
            async with self._turns.setdefault(tenant, asyncio.Lock()):
                fault = await asyncio.get_running_loop().run_in_executor(
                    self._thread, self._ask, texts, schema
                )
            if fault:
                message = f"The engine did not enforce this schema, and its reply {fault}."
                raise EngineError(
                    "a reply broke its schema", EngineFailure(400, "schema_broken", message, field)
                )

    def close(self) -> None:
        self._thread.submit(self._end_child)
        self._thread.shutdown(wait=False)

    def _ask(self, texts: list[str], schema: Any) -> str:
        # In a session of its own, it gets no signal that is meant for its pod.
        command, pipe = [sys.executable, "-P", "-m", f"{__package__}.validator"], subprocess.PIPE
        try:
            if not self._child or self._child.poll() is not None:
                self._child = subprocess.Popen(command, stdin=pipe, stdout=pipe, start_new_session=True)
            assert self._child.stdin and self._child.stdout
            self._child.stdin.write(pickle.dumps((texts, msgspec.json.encode(schema))))
            self._child.stdin.flush()
            return str(pickle.load(self._child.stdout))
        except (OSError, EOFError) as error:
            raise EngineError(f"the process that validates replies failed: {error!r}") from None

    def _end_child(self) -> None:
        if self._child:
            self._child.communicate()
